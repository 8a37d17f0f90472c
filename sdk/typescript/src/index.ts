/** viem actions and a light client for Interlane. */

export { gatewayAbi, gatewayAddress } from "./abi.js";
export { interlaneActions, type MessageQuote, type SendParameters } from "./actions.js";
export { InterlaneClient, type ClientOptions, type RelayResult, type WaitOptions } from "./client.js";
export { computeMessageId, type Message } from "./encoding.js";
export { EndpointError, TimeoutError, TransactionRevertedError, VerificationError } from "./errors.js";
export { LightClient, type SentMessage } from "./light-client.js";
export { createTransport, getChain, type ChainSelector, type Genesis, type NetworkFile } from "./network.js";
export type { FinalStatus, MessageStatus, MessageStep, Status } from "./status.js";
