package stranger

// abandonInbox sends more costly forgeries than a node checks before the stranger has gone, to come back as another.
// Nodes once kept each such inbox until its turn came, however many there were.
func abandonInbox(r *peerRaid) {
	const payments, count = 400, 8
	for _, tx := range forgeries(r.campaign.scout.wallets[0].payment(0, payments, ""), count) {
		r.gossip(tx)
	}
}
