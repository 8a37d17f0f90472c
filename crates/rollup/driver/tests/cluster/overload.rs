//! A chain whose load exceeds what its pool holds.

use interlane_primitives::{Amount, Fault};
use interlane_rollup::{AdmissionError, Config};

use crate::harness::*;

#[test]
fn f27_only_the_excess_is_refused_and_refusals_end_with_the_overload() {
    let configure = |config: &mut Config| config.pool_capacity_bytes = 256 * 1024;
    run_configured_cluster(configure, async |mut cluster| {
        let (chain, mut expected) = (cluster.get_chain(OPERATOR, SOURCE), 0);
        // The second round shows that an overload leaves no lasting limit.
        let mut admitted_counts = Vec::new();
        for _ in 0..2 {
            cluster.request_fault(Fault::StallFinality { duration_ms: 2_000 });
            cluster.sleep_ms(200).await;
            let transactions = Vec::from_iter((0..1_000).map(|_| cluster.sign_payment(SOURCE, SOURCE)));
            let results = chain.submit_transactions(transactions.clone()).await;
            let admitted_count = results.iter().take_while(|result| result.is_ok()).count();
            assert!((50..1_000).contains(&admitted_count), "{admitted_count} transactions were admitted");
            let is_overload = |result: &Result<_, _>| matches!(result, Err(AdmissionError::Overloaded(_)));
            assert!(results[admitted_count..].iter().all(is_overload));
            admitted_counts.push(admitted_count);

            expected += admitted_count as Amount;
            cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, expected).await;
            for chunk in transactions[admitted_count..].chunks(50) {
                assert!(chain.submit_transactions(chunk.to_vec()).await.iter().all(Result::is_ok));
                expected += chunk.len() as Amount;
                cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, expected).await;
            }
        }
        assert!(admitted_counts[0].abs_diff(admitted_counts[1]) <= 5, "{admitted_counts:?}");
    });
}
