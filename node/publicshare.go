package node

import "context"

// sparePublic lifts the default limit on public queries from a node that neither validates, nor is about to, nor is a sentry.
// A public RPC node that adopts the library has no rpc-public-share in its app.toml, and must go on serving as it did.
func (f *follower) sparePublic(ctx context.Context) {
	if f.ServerCtx.Viper.IsSet("changeover.rpc-public-share") || f.Comet.P2P.PrivatePeerIDs != "" {
		return
	}
	for lifted := false; ctx.Err() == nil; {
		committed := f.tip.Next()
		if now := f.pulses.Unseated(f.env.PubKey.Address()); now != lifted {
			lifted = now
			f.rpc.LiftPublicLimit(lifted)
			f.Log.Info("app.toml has no rpc-public-share, so public queries are limited only while this node validates", "limited", !lifted)
		}
		select {
		case <-committed:
		case <-ctx.Done():
		}
	}
}
