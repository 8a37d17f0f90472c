/** viem actions and a light client for Interlane. */

export { gatewayAbi, gatewayAddress } from "./abi.js";
export {
  interlaneActions,
  type CancelResult,
  type MessageQuote,
  type SendOptions,
  type SendParameters,
} from "./actions.js";
export { InterlaneClient, type ClientOptions, type MessageOutcome, type RelayResult } from "./client.js";
export { computeMessageId, type Message } from "./encoding.js";
export {
  EndpointError,
  PaymentReplacedError,
  PaymentUnresolvedError,
  TimeoutError,
  TransactionRevertedError,
  UnknownEpochError,
  VerificationError,
  UnderpricedError,
} from "./errors.js";
export { LightClient, type SentMessage } from "./light-client.js";
export { getChain, type ChainSelector, type Genesis, type NetworkFile } from "./network.js";
export type { Payment } from "./payment.js";
export { deriveReference, type Payout, type PayoutParameters, type PayoutResult } from "./payouts.js";
export type { WaitOptions } from "./polling.js";
export { WouldFailError, type Hop, type HopMessage, type Route } from "./routes.js";
export type { FinalStatus, MessageStatus, MessageStep, Status } from "./status.js";
export { createTransport } from "./transport.js";
export { ValidatorEpochs } from "./validator-epochs.js";
