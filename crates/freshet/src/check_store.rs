//! `freshet check-store`: tests a bucket against [the contract of a store](freshet_storage::contract).

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use freshet_host::{Host, RealMachine};
use freshet_storage::contract::{ContractCheck, StoreRule};
use freshet_storage::keys;

use crate::store;

#[derive(Args)]
pub struct CheckStoreFlags {
    /// The bucket, as for --store. A cluster may be using it
    #[arg(env = "FRESHET_STORE", value_name = "URL", hide_env_values = true)]
    store: String,
    /// Also test these, as for `freshet serve`
    #[arg(long, env = "FRESHET_LOG_STORE", value_name = "URL", value_delimiter = ',')]
    #[arg(hide_env_values = true)]
    log_store: Vec<String>,
}

#[tokio::main]
pub async fn run(flags: CheckStoreFlags) -> anyhow::Result<()> {
    check_store(&flags.store).await?;
    for url in &flags.log_store {
        store::open_bucket(url).await.context("cannot use --log-store")?;
        println!("\n{url}");
        check_store(url).await?;
    }
    Ok(())
}

async fn check_store(url: &str) -> anyhow::Result<()> {
    let (store, corrupting) = store::open_for_check(url).await?;
    let check = ContractCheck::new(store, corrupting, Host::new(RealMachine::on_current_runtime()));
    let tested = tokio::select! {
        tested = test_every_rule(&check) => tested,
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
    };
    let cleaned = check.clean_up().await;
    let left = || format!("test objects may be left in {}, and can be deleted", keys::CONTRACT);
    match tested {
        Ok(()) => cleaned.with_context(left),
        Err(error) if cleaned.is_err() => Err(anyhow!("{error}; {}", left())),
        Err(error) => Err(error),
    }
}

async fn test_every_rule(check: &ContractCheck) -> anyhow::Result<()> {
    let mut broken = Vec::new();
    for rule in StoreRule::ALL {
        match check.test(rule).await {
            Ok(seen) => println!("ok      {:<20}{seen}", rule.name()),
            Err(seen) => {
                println!("FAILED  {:<20}{seen}\n{:28}{}", rule.name(), "", rule.advice());
                ensure!(rule != StoreRule::Access, "cannot use the store, so nothing was tested");
                broken.push(rule.name());
            }
        }
    }
    ensure!(broken.is_empty(), "the store is not fit for Freshet: {}", broken.join(", "));
    println!("The store keeps every rule.");
    Ok(())
}
