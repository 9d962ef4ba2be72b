//! tendermint-rs's light client.

use tendermint::Time;
use tendermint_light_client::builder::LightClientBuilder;
use tendermint_light_client::components::io::ProdIo;
use tendermint_light_client::store::memory::MemoryStore;
use tendermint_light_client::verifier::{types::LightBlock, ProdVerifier, Verdict, Verifier};

use crate::{Export, Result, OPTIONS};

/// Offers the tip alone.
pub fn skip(trusted: &LightBlock, tip: &LightBlock) -> Result<Vec<u64>> {
    Ok(vec![step(trusted, tip)?])
}

/// Offers the exported headers, and then the tip.
pub fn cross(trusted: &LightBlock, export: &Export, tip: &LightBlock) -> Result<Vec<u64>> {
    let handoff = LightBlock::new(
        export.signed_header.clone(),
        export.validator_set.clone(),
        export.next_validator_set.clone(),
        trusted.provider,
    );
    let next = LightBlock::new(
        export.next_block.signed_header.clone(),
        export.next_validator_set.clone(),
        export.next_block.next_validator_set.clone(),
        trusted.provider,
    );
    Ok(vec![step(trusted, &handoff)?, step(&handoff, &next)?, step(&next, tip)?])
}

/// Leaves the client to find its own way, from whatever heights it cares to ask the node for.
pub fn bisect(trusted: &LightBlock, node: &ProdIo, tip: &LightBlock) -> Result<Vec<u64>> {
    let (rpc, store) = (node.rpc_client().clone(), Box::new(MemoryStore::new()));
    let mut client = LightClientBuilder::prod(node.peer_id(), rpc, store, OPTIONS, None)
        .trust_primary_at(trusted.height(), trusted.signed_header.header.hash())?
        .build();
    let reached = client.light_client.verify_to_target(tip.height(), &mut client.state)?;
    let trace = client.state.get_trace(reached.height());
    Ok(trace.iter().map(|block| block.height().value()).collect())
}

fn step(from: &LightBlock, to: &LightBlock) -> Result<u64> {
    let (untrusted, trusted) = (to.as_untrusted_state(), from.as_trusted_state());
    match ProdVerifier::default().verify_update_header(untrusted, trusted, &OPTIONS, Time::now()) {
        Verdict::Success => Ok(to.height().value()),
        Verdict::NotEnoughTrust(tally) => Err(format!("not enough trust: {tally}").into()),
        Verdict::Invalid(reason) => Err(reason.to_string().into()),
    }
}
