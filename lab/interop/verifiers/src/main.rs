//! Offers a handoff to two light clients, and prints what each made of it. The test beside this folder judges that.
//!
//! Usage: verifiers RPC TRUSTED_HEIGHT TRUSTED_HASH EXPORT, where EXPORT is a file from `changeover export`.

mod ibc;
mod light;

use std::{env, error::Error, fs, time::Duration};

use serde::Deserialize;
use serde_json::json;
use tendermint::{block::signed_header::SignedHeader, node, validator};
use tendermint_light_client::components::io::{AtHeight, Io, ProdIo};
use tendermint_light_client::verifier::{options::Options, types::TrustThreshold};
use tendermint_rpc::HttpClient;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const OPTIONS: Options = Options {
    trust_threshold: TrustThreshold::ONE_THIRD,
    trusting_period: Duration::from_secs(14 * 24 * 3600),
    clock_drift: Duration::from_secs(60),
};

#[derive(Deserialize)]
struct Export {
    signed_header: SignedHeader,
    validator_set: validator::Set,
    next_validator_set: validator::Set,
    next_block: Next,
    updates: Vec<Update>,
}

#[derive(Deserialize)]
struct Next {
    signed_header: SignedHeader,
    next_validator_set: validator::Set,
}

#[derive(Deserialize)]
struct Update {
    header: String,
}

fn main() -> Result<()> {
    let args: Vec<String> = env::args().skip(1).collect();
    let [rpc, height, hash, export] = &args[..] else {
        return Err("usage: verifiers RPC TRUSTED_HEIGHT TRUSTED_HASH EXPORT".into());
    };
    let export: Export = serde_json::from_slice(&fs::read(export)?)?;
    let node = ProdIo::new(node::Id::new([0; 20]), HttpClient::new(rpc.as_str())?, None);

    let trusted = node.fetch_light_block(AtHeight::At(height.parse()?))?;
    if trusted.signed_header.header.hash() != hash.parse()? {
        return Err("the node has another block at the trusted height".into());
    }
    let tip = node.fetch_light_block(AtHeight::Highest)?;

    let verdicts = json!({
        "tip": tip.height().value(),
        "light": {
            "skip": outcome(light::skip(&trusted, &tip)),
            "export": outcome(light::cross(&trusted, &export, &tip)),
            "bisect": outcome(light::bisect(&trusted, &node, &tip)),
        },
        "ibc": {
            "skip": outcome(ibc::skip(&trusted, &tip)),
            "export": outcome(ibc::cross(&trusted, &export, &tip)),
        },
    });
    println!("{verdicts}");
    Ok(())
}

/// The heights that a client accepted, or why it refused.
fn outcome(result: Result<Vec<u64>>) -> serde_json::Value {
    match result {
        Ok(heights) => json!({ "accepted": heights }),
        Err(reason) => json!({ "refused": reason.to_string() }),
    }
}
