//! Confirms the parts of a message's status that have no proof: blocks, times, revert reasons and follow-on messages.

use interlane_api::{InterlaneApiClient, MessageStatus, Status};
use interlane_primitives::{ChainId, MessageId};
use jsonrpsee::http_client::HttpClient;

use crate::Client;
use crate::messages::decode_known_steps;

impl Client {
    /// Gives the proved `message` the steps that two endpoints of each step's chain agree on, and no others.
    pub(crate) async fn confirm_steps(&self, message: MessageStatus) -> MessageStatus {
        if self.options.trusts_nodes {
            return message;
        }
        let MessageStatus { id, source, destination, status, .. } = message;
        let select_sending = |report: MessageStatus| Some((report.queued?, report.parent_message));
        let select_delivery =
            |report: MessageStatus| Some((report.delivered?, report.revert_data, report.revert_reason));
        let is_paid_back = matches!(status, Status::Returned | Status::Refunded);
        let (sending, delivery, returned) = tokio::join!(
            self.find_agreed_step(Some(source), id, select_sending),
            self.find_agreed_step((status > Status::Sent).then_some(destination), id, select_delivery),
            self.find_agreed_step(is_paid_back.then_some(source), id, |report| report.returned),
        );
        let (queued, parent_message) = sending.map_or((None, None), |(step, parent)| (Some(step), parent));
        let (delivered, revert_data, revert_reason) = match delivery {
            Some((step, data, reason)) if matches!(status, Status::Reverted | Status::Returned) => {
                (Some(step), data, reason)
            }
            delivery => (delivery.map(|(step, ..)| step), None, None),
        };
        MessageStatus { queued, parent_message, delivered, revert_data, revert_reason, returned, ..message }
    }

    /// Returns what `select_step` takes from the reports of message `id`. `chain` is absent if there is no such step.
    async fn find_agreed_step<T: PartialEq>(
        &self,
        chain: Option<ChainId>,
        id: MessageId,
        select_step: impl Fn(MessageStatus) -> Option<T>,
    ) -> Option<T> {
        let select_step = &|report: MessageStatus| (report.status != Status::Pending).then(|| select_step(report))?;
        let fetch_step = |rpc: HttpClient| async move {
            Ok(match rpc.get_message_status(id).await {
                Ok(report) => report.and_then(select_step),
                Err(error) => Some(decode_known_steps(&error).and_then(select_step).ok_or(error)?),
            })
        };
        self.get_endpoints(chain?).ok()?.find_agreed_answer(fetch_step).await.ok()
    }
}
