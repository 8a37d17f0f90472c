//! `interlane pay`: pays the rows of a CSV file, each at most once.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use interlane_client::text::escape_text;
use interlane_client::{Deadline, NetworkFile, Payout, PayoutResult, PayoutStatus, derive_reference, parse};
use interlane_launcher::table::{Cell, Column, read_table};
use interlane_primitives::AssetSpec;
use serde_json::json;

use super::CommonArgs;
use super::account::AccountArgs;
use crate::output::print_diagnostic;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// Spreadsheets hold this many digits of a number.
const MAX_EXACT_DIGITS: usize = 15;
const COLUMNS: [Column; 6] = [
    Column { names: &["reference", "reference id", "invoice"], is_required: true },
    Column { names: &["destination", "chain", "rollup"], is_required: true },
    Column { names: &["recipient", "address"], is_required: true },
    Column { names: &["asset", "token", "currency"], is_required: true },
    Column { names: &["amount"], is_required: true },
    Column { names: &["expiry", "expires"], is_required: true },
];

#[derive(clap::Args)]
pub struct Args {
    /// CSV with the columns reference, destination, recipient, asset, amount and expiry
    #[arg(value_name = "FILE")]
    payouts_path: PathBuf,
    /// The source chain, by name or id. References are unique on one source, so use the same in every run
    #[arg(long, value_name = "CHAIN")]
    from: String,
    /// Pay this much for each unit of gas on top of the base fee, to be served first or to reach a costly destination
    #[arg(long, value_name = "WEI", value_parser = parse::parse_count, default_value = "0")]
    priority_fee: u64,
    #[command(flatten)]
    account: AccountArgs,
    #[command(flatten)]
    common: CommonArgs,
}

/// The context of an error after which some payouts may still arrive. It selects the exit code.
#[derive(Debug)]
pub struct UnfinishedPayouts;

impl std::fmt::Display for UnfinishedPayouts {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the payouts are not finished; run the same command again, which pays no row twice")
    }
}

pub async fn pay_rows(args: Args) -> Result<()> {
    let client = args.common.create_paying_client(args.priority_fee)?;
    let (source, wallet) =
        (parse::parse_chain(&args.from, client.network())?, args.account.load_wallet(client.network())?);
    let (references, payouts) =
        read_payouts(&args.payouts_path, client.network(), &client.fetch_registry().await?.assets)?;
    let mut last_line: Option<Instant> = None;
    let print_progress = |results: &[PayoutResult]| {
        if last_line.is_none_or(|time| time.elapsed() >= PROGRESS_INTERVAL) {
            let sent_count = results.iter().filter(|result| result.transaction_hash.is_some()).count();
            let paid_count = results.iter().filter(|result| result.status == PayoutStatus::Paid).count();
            print_diagnostic(format_args!("{sent_count} of {} sent, {paid_count} paid", results.len()));
            last_line = Some(Instant::now());
        }
    };
    let results = client.send_payouts(&wallet, source, &payouts, print_progress).await;
    let results = if last_line.is_some() || matches!(results, Err(interlane_client::ClientError::Unresolved { .. })) {
        results.context(UnfinishedPayouts)?
    } else {
        results?
    };

    let (mut lines, mut rows, mut counts) = (Vec::new(), Vec::new(), BTreeMap::<_, usize>::new());
    for (reference, result) in references.iter().zip(&results) {
        let mut row = serde_json::to_value(result)?;
        let status = row["status"].as_str().unwrap_or_default().to_owned();
        if result.status != PayoutStatus::Paid {
            lines.push(escape_text(&format!("{reference}: {status}: {}", describe_result(result))));
        }
        *counts.entry(status).or_default() += 1;
        row["reference"] = json!(reference);
        rows.push(row);
    }
    let summary = Vec::from_iter(counts.iter().map(|(status, count)| format!("{count} {status}"))).join(", ");
    lines
        .push(format!("{summary}; {} sent by earlier runs", results.iter().filter(|result| result.is_earlier).count()));
    args.common.print_result(json!(rows), lines.join("\n"))?;
    let has_status = |status| results.iter().any(|result| result.status == status);
    if has_status(PayoutStatus::Sent) {
        bail!(UnfinishedPayouts);
    } else if results.iter().any(|result| ![PayoutStatus::Paid, PayoutStatus::Used].contains(&result.status)) {
        bail!("some rows were not paid: {summary}");
    }
    Ok(())
}

fn describe_result(result: &PayoutResult) -> String {
    let hash = result.transaction_hash.unwrap_or_default();
    match result.status {
        PayoutStatus::Used => "an earlier run has used the reference, in a block that is pruned".into(),
        PayoutStatus::Conflict => format!("transaction {hash} has used the reference for another payment"),
        PayoutStatus::Returned => "the destination has sent it back; paying it again needs a new reference".into(),
        PayoutStatus::Expired => "no block that the nodes hold has paid it, but a pruned one may have".into(),
        _ => result.error.clone().unwrap_or_default(),
    }
}

/// Returns the text of each row's reference, and its payout.
fn read_payouts(path: &Path, network: &NetworkFile, assets: &[AssetSpec]) -> Result<(Vec<String>, Vec<Payout>)> {
    let (mut references, mut payouts) = (Vec::new(), Vec::new());
    read_table(path, &COLUMNS, |[reference, destination, recipient, asset, amount, expiry]| {
        check_reference(reference)?;
        let parse_row = || {
            let (_, asset) = parse::parse_asset(asset.text, assets)?;
            Ok::<_, parse::ParseError>(Payout {
                destination: parse::parse_chain(destination.text, network)?,
                recipient: parse::parse_address(recipient.text)?,
                asset: asset.address,
                amount: parse::parse_amount(amount.text, asset.decimals)?,
                reference: derive_reference(reference.text),
                expiry_ms: 0,
            })
        };
        amount.check_decimal_point()?;
        payouts.push(Payout { expiry_ms: parse_expiry_ms(expiry)?, ..parse_row().map_err(|error| error.to_string())? });
        references.push(reference.text.to_owned());
        Ok(())
    })?;
    anyhow::ensure!(!payouts.is_empty(), "{} has no payout", path.display());
    Ok((references, payouts))
}

/// Refuses a reference that a spreadsheet has changed or would change, because its row would then be paid again.
fn check_reference(cell: Cell<'_>) -> Result<(), String> {
    let is_number = cell.text.replace(',', ".").parse::<f64>().is_ok_and(f64::is_finite);
    let is_stable = cell.text.len() <= MAX_EXACT_DIGITS
        && cell.text.parse::<u64>().is_ok_and(|number| number.to_string() == cell.text);
    let cause = "a number that a spreadsheet may rewrite, which would pay the row again; start it with a letter";
    if is_number && !is_stable { Err(cell.describe_error(cause)) } else { Ok(()) }
}

/// A duration is refused, because each run would extend it. A date means its start in UTC.
fn parse_expiry_ms(cell: Cell<'_>) -> Result<u64, String> {
    let text = if cell.text.contains(':') { cell.text.to_owned() } else { format!("{} 00:00 UTC", cell.text) };
    match parse::parse_deadline(&text) {
        Ok(Deadline::At(time_ms)) => Ok(time_ms),
        _ => Err(cell.describe_error("expected a date such as 2030-01-31, or 2030-01-31 12:00 UTC")),
    }
}
