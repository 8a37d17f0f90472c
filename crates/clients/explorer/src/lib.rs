//! A web explorer whose page is embedded in the program.
//!
//! It is an ordinary client of the public RPC and of the peer ports. One set of samplers serves every viewer and runs only while a page is
//! open, so the load on the nodes depends neither on the number of viewers nor on the network's traffic.

mod channels;
mod hash_lookup;
mod health;
mod overview;
mod proofs;
mod search;
mod stalls;
mod trace;
mod tracking;
mod wallet_lookup;

use std::io;
use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use interlane_client::{Client, NetworkFile, Verifier};
use interlane_health::HealthProber;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::hash_lookup::ProvedTransactions;
use crate::overview::Overview;
use crate::search::SearchQueue;
use crate::tracking::ProvedMessages;

const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'";

/// The path, media type and contents of each file of the page.
const WEB_FILES: [(&str, &str, &str); 12] = [
    ("/", "text/html; charset=utf-8", include_str!("../web/index.html")),
    ("/icon.svg", "image/svg+xml", include_str!("../web/icon.svg")),
    ("/style.css", "text/css", include_str!("../web/style.css")),
    ("/main.js", "text/javascript", include_str!("../web/main.js")),
    ("/elements.js", "text/javascript", include_str!("../web/elements.js")),
    ("/charts.js", "text/javascript", include_str!("../web/charts.js")),
    ("/overview.js", "text/javascript", include_str!("../web/overview.js")),
    ("/outages.js", "text/javascript", include_str!("../web/outages.js")),
    ("/members.js", "text/javascript", include_str!("../web/members.js")),
    ("/results.js", "text/javascript", include_str!("../web/results.js")),
    ("/trace.js", "text/javascript", include_str!("../web/trace.js")),
    ("/messages.js", "text/javascript", include_str!("../web/messages.js")),
];

struct Explorer {
    client: Client,
    verifier: Arc<Verifier>,
    overview: Mutex<Overview>,
    /// Signalled by each request for the overview.
    viewer_activity: watch::Sender<()>,
    searches: SearchQueue,
    proved_messages: ProvedMessages,
    proved_transactions: ProvedTransactions,
}

/// Serves the explorer of `network` on `listener`. It returns only on an error.
pub async fn serve(listener: TcpListener, network: NetworkFile, prober: HealthProber) -> io::Result<()> {
    let client = Client::new(network).map_err(io::Error::other)?;
    let explorer = Arc::new(Explorer {
        verifier: client.verifier().clone(),
        overview: Mutex::new(Overview::new(client.network())),
        client,
        viewer_activity: watch::Sender::new(()),
        searches: SearchQueue::default(),
        proved_messages: ProvedMessages::default(),
        proved_transactions: ProvedTransactions::default(),
    });
    let mut router = Router::new()
        .route("/api/overview", get(get_overview))
        .route("/api/search", get(search::search_messages))
        .route("/api/trace", get(trace::trace_route));
    for (path, media_type, contents) in WEB_FILES {
        let headers = [(header::CONTENT_TYPE, media_type), (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)];
        router = router.route(path, get((headers, contents)));
    }
    tokio::select! {
        biased;
        result = overview::run_samplers(&explorer, prober) => result,
        result = axum::serve(listener, router.with_state(explorer.clone())) => result,
    }
}

async fn get_overview(State(explorer): State<Arc<Explorer>>) -> impl IntoResponse {
    explorer.viewer_activity.send_replace(());
    let mut overview = explorer.overview.lock();
    overview.now_ms = overview::get_unix_time_ms();
    Json(&*overview).into_response()
}
