#![allow(unused)]
use std::sync::Arc;
pub struct LoadedSnapshot{pub block:crate::chain::FinalizedBlock,pub receipts:interlane_history::HashedReceipts,pub queues:Vec<interlane_history::QueueSnapshot>,pub release_nodes:interlane_history::ReleaseNodes}
#[derive(Debug,thiserror::Error)] #[error("x")] pub struct SnapshotError;
pub struct SnapshotService;
impl SnapshotService{
pub fn new<A,B,C,D,E>(_:A,_:B,_:C,_:D,_:E)->Self{Self}
pub async fn find_newest(&self,_:u64,_:std::time::Duration)->Option<()>{None}
pub async fn fetch_manifest(&self,_:&interlane_primitives::SnapshotId)->Result<(),SnapshotError>{Err(SnapshotError)}
pub async fn load(&self,_:&(),_:&crate::chain::BulkJobs)->Result<LoadedSnapshot,SnapshotError>{Err(SnapshotError)}
pub fn capture_snapshot(&self,_:u64){}
}
pub async fn upload_snapshots<A>(_:A){}
pub async fn publish_snapshot<A,B>(_:A,_:B,_:interlane_wire::rollup::SubscribeSnapshot,_:interlane_network::Publisher<interlane_primitives::Bytes>)->Result<(),interlane_wire::Refusal>{Ok(())}
