/** The members of the gateway that wallets use. `contracts/src/IGateway.sol` has all of them. */

import { parseAbi } from "viem";

export const gatewayAddress = "0x0000000000000000000000000000000000007786";

export const gatewayAbi = parseAbi([
  "function send(uint64 destination, address recipient, address asset, uint256 amount, uint64 deadlineMs, uint64 gasLimit, bytes payload) payable returns (bytes32 messageId)",
  "function sendWithReference(uint64 destination, address recipient, address asset, uint256 amount, uint64 deadlineMs, uint64 gasLimit, bytes payload, uint64 callbackGasLimit, bytes32 referenceId, uint64 expiryMs) payable returns (bytes32 messageId)",
  "function sendPayouts((uint64 destination, address recipient, address asset, uint256 amount, bytes32 referenceId, uint64 expiryMs)[] payouts) payable",
  "function getReferenceExpiries(address sender, bytes32[] referenceIds) view returns (uint64[] expiriesMs)",
  "function forceTransaction(uint64 chainId, bytes transaction)",
  "event MessageQueued(bytes32 indexed messageId, uint64 indexed destination, uint64 nonce)",
  "event MessageExecuted(bytes32 indexed messageId, uint64 indexed source, uint64 nonce, bool success)",
  "event MessageExpired(bytes32 indexed messageId, uint64 indexed source, uint64 nonce)",
  "event MessageRefunded(bytes32 indexed messageId, uint64 indexed destination, uint64 nonce)",
  "event ValueReturned(bytes32 indexed messageId, uint64 indexed destination, uint64 nonce)",
  "event PaymentSent(bytes32 indexed messageId, address indexed sender, bytes32 indexed referenceId, uint64 destination, address recipient, address asset, uint256 amount)",
  "event PaymentDelivered(bytes32 indexed messageId, address indexed recipient, bytes32 indexed referenceId, uint64 source, address sender, address asset, uint256 amount)",
  "event PaymentReturned(bytes32 indexed messageId, address indexed sender, bytes32 indexed referenceId, uint64 destination, address recipient, address asset, uint256 amount)",
  "error ZeroReference()",
  "error ReferenceUsed(bytes32 referenceId, uint64 expiryMs)",
  "error ReferenceExpired(uint64 expiryMs, uint64 timestampMs)",
  "error ReferenceExpiryTooLate(uint64 expiryMs, uint64 maximumMs)",
  "error UnknownChain(uint64 chainId)",
  "error ChainFrozen(uint64 chainId)",
  "error UnknownAsset(address asset)",
  "error SendToOwnChain(uint64 chainId)",
  "error PayloadWithoutGas()",
  "error ValueMismatch(uint256 expected, uint256 actual)",
  "error DeadlinePassed(uint64 deadlineMs, uint64 timestampMs)",
  "error PayloadTooLarge(uint256 size, uint256 maximum)",
  "error GasLimitTooHigh(uint256 gasLimit, uint256 maximum)",
  "error InsufficientGasForFee(uint256 fee, uint256 requiredGas, uint256 availableGas)",
  "error ChannelRateExceeded(uint64 chainId)",
  "error WithdrawalWithCall()",
  "error InvalidRecipient(address recipient)",
  "error InvalidForcedItem()",
  "error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)",
]);
