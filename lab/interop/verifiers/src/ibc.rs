//! ibc-rs's Tendermint client, on a host that holds nothing else.

use std::collections::BTreeMap;

use base64::prelude::*;
use ibc_client_tendermint::client_state::{verify_header, ClientState};
use ibc_client_tendermint::consensus_state::ConsensusState;
use ibc_client_tendermint::types::{Header, TENDERMINT_HEADER_TYPE_URL};
use ibc_core_client::context::{ClientValidationContext, ExtClientValidationContext};
use ibc_core_client::types::Height;
use ibc_core_host::types::error::HostError;
use ibc_core_host::types::identifiers::{ChainId, ClientId};
use ibc_core_host::types::path::ClientConsensusStatePath;
use ibc_primitives::{proto::Any, Timestamp};
use tendermint::{block, crypto::default::Sha256, validator};
use tendermint_light_client::verifier::{types::LightBlock, ProdVerifier};

use crate::{Export, Result, OPTIONS};

/// Offers the tip alone.
pub fn skip(trusted: &LightBlock, tip: &LightBlock) -> Result<Vec<u64>> {
    let mut host = Host::trusting(trusted)?;
    let header = host.header_for(tip, trusted.height(), &trusted.next_validators)?;
    Ok(vec![host.update(header)?])
}

/// Offers the exported messages, byte for byte, and then the tip on the word of the last exported set.
pub fn cross(trusted: &LightBlock, export: &Export, tip: &LightBlock) -> Result<Vec<u64>> {
    let mut host = Host::trusting(trusted)?;
    let mut accepted = Vec::new();
    for update in &export.updates {
        let type_url = TENDERMINT_HEADER_TYPE_URL.into();
        let value = BASE64_STANDARD.decode(&update.header)?;
        accepted.push(host.update(Any { type_url, value }.try_into()?)?);
    }
    let next = &export.next_block;
    accepted.push(host.update(host.header_for(tip, next.signed_header.header.height, &next.next_validator_set)?)?);
    Ok(accepted)
}

struct Host {
    chain: ChainId,
    states: BTreeMap<u64, ConsensusState>,
}

impl Host {
    fn trusting(block: &LightBlock) -> Result<Self> {
        let header = &block.signed_header.header;
        Ok(Host {
            chain: header.chain_id.as_str().parse()?,
            states: [(header.height.value(), header.clone().into())].into(),
        })
    }

    fn header_for(&self, block: &LightBlock, from: block::Height, next: &validator::Set) -> Result<Header> {
        Ok(Header {
            signed_header: block.signed_header.clone(),
            validator_set: block.validators.clone(),
            trusted_height: Height::new(self.chain.revision_number(), from.value())?,
            trusted_next_validator_set: next.clone(),
        })
    }

    fn update(&mut self, header: Header) -> Result<u64> {
        let client = ClientId::new("07-tendermint", 0)?;
        verify_header::<_, Sha256>(self, &header, &client, &self.chain, &OPTIONS, &ProdVerifier::default())?;
        let height = header.height().revision_height();
        self.states.insert(height, header.signed_header.header.into());
        Ok(height)
    }
}

// Verifying a header asks the host for a consensus state and the time. It has nothing else to give.

type Stored<T> = std::result::Result<T, HostError>;

fn absent<T>() -> Stored<T> {
    Err(HostError::missing_state("this host does not hold that"))
}

impl ClientValidationContext for Host {
    type ClientStateRef = ClientState;
    type ConsensusStateRef = ConsensusState;

    fn consensus_state(&self, path: &ClientConsensusStatePath) -> Stored<ConsensusState> {
        self.states.get(&path.revision_height).cloned().map_or_else(absent, Ok)
    }
    fn client_state(&self, _: &ClientId) -> Stored<ClientState> {
        absent()
    }
    fn client_update_meta(&self, _: &ClientId, _: &Height) -> Stored<(Timestamp, Height)> {
        absent()
    }
}

impl ExtClientValidationContext for Host {
    fn host_timestamp(&self) -> Stored<Timestamp> {
        Ok(Timestamp::now())
    }
    fn host_height(&self) -> Stored<Height> {
        absent()
    }
    fn consensus_state_heights(&self, _: &ClientId) -> Stored<Vec<Height>> {
        absent()
    }
    fn next_consensus_state(&self, _: &ClientId, _: &Height) -> Stored<Option<ConsensusState>> {
        absent()
    }
    fn prev_consensus_state(&self, _: &ClientId, _: &Height) -> Stored<Option<ConsensusState>> {
        absent()
    }
}
