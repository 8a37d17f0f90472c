// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

// The gateway has this address on every chain.
IGateway constant GATEWAY = IGateway(0x0000000000000000000000000000000000007786);

/// @title The Interlane gateway
/// @notice Sends payments and calls to other chains. It is also an ERC-7786 source gateway.
interface IGateway {
    /// @notice The fields are as in `sendWithReference`.
    // solhint-disable-next-line gas-struct-packing
    struct Payout {
        uint64 destination;
        address recipient;
        address asset;
        uint256 amount;
        bytes32 referenceId;
        uint64 expiryMs;
    }

    /// @notice On the source: the message is in the outbox.
    event MessageQueued(bytes32 indexed messageId, uint64 indexed destination, uint64 nonce);
    /// @notice On the destination: the message had its one execution.
    event MessageExecuted(bytes32 indexed messageId, uint64 indexed source, uint64 nonce, bool success);
    /// @notice On the destination: the message arrived at or after its deadline, and never runs.
    event MessageExpired(bytes32 indexed messageId, uint64 indexed source, uint64 nonce);
    /// @notice On the source: the sender of an expired message has its value back.
    event MessageRefunded(bytes32 indexed messageId, uint64 indexed destination, uint64 nonce);
    /// @notice On the source: the sender of a reverted message has its value back.
    event ValueReturned(bytes32 indexed messageId, uint64 indexed destination, uint64 nonce);
    /// @notice On the source: a send has used a reference. Within one chain, `messageId` is zero here and below.
    event PaymentSent(
        bytes32 indexed messageId,
        address indexed sender,
        bytes32 indexed referenceId,
        uint64 destination,
        address recipient,
        address asset,
        uint256 amount
    );
    /// @notice On the destination: the recipient of a payment or call has its value. Zero means no reference.
    event PaymentDelivered(
        bytes32 indexed messageId,
        address indexed recipient,
        bytes32 indexed referenceId,
        uint64 source,
        address sender,
        address asset,
        uint256 amount
    );
    /// @notice On the source: the sender of an expired or reverted message has its value back.
    event PaymentReturned(
        bytes32 indexed messageId,
        address indexed sender,
        bytes32 indexed referenceId,
        uint64 destination,
        address recipient,
        address asset,
        uint256 amount
    );
    /// @notice On the source: `resend` queued `newMessageId`.
    event MessageResent(bytes32 indexed messageId, bytes32 indexed newMessageId);
    /// @notice ERC-7786. Only `sendMessage` emits it.
    event MessageSent(
        bytes32 indexed sendId, bytes sender, bytes recipient, bytes payload, uint256 value, bytes[] attributes
    );

    error UnknownChain(uint64 chainId);
    error ChainFrozen(uint64 chainId);
    error UnknownAsset(address asset);
    error SendToOwnChain(uint64 chainId);
    error PayloadWithoutGas();
    error ValueMismatch(uint256 expected, uint256 actual);
    error DeadlinePassed(uint64 deadlineMs, uint64 timestampMs);
    error DeadlineWithoutCallback();
    error PayloadTooLarge(uint256 size, uint256 maximum);
    error GasLimitTooHigh(uint256 gasLimit, uint256 maximum);
    error GasLimitTooLow(uint256 gasLimit, uint256 minimum);
    /// @notice The destination's `fee` is charged as gas. Raise the gas limit, or the gas price so that less is needed.
    error InsufficientGasForFee(uint256 fee, uint256 requiredGas, uint256 availableGas);
    /// @notice This chain has sent more than the destination can execute. The channel accepts more within seconds.
    error ChannelRateExceeded(uint64 chainId);
    error WithdrawalWithCall();
    error InvalidRecipient(address recipient);
    error InvalidInteroperableAddress(bytes recipient);
    error UnsupportedAttribute(bytes4 selector);
    error InvalidAttribute(bytes attribute);
    error NotResendable(bytes32 messageId);
    error ZeroReference();
    error ReferenceUsed(bytes32 referenceId, uint64 expiryMs);
    error ReferenceExpired(uint64 expiryMs, uint64 timestampMs);
    error ReferenceExpiryTooLate(uint64 expiryMs, uint64 maximumMs);
    error NoCurrentMessage();
    error RecipientHasNoCode(address recipient);
    error UnexpectedReturnValue();
    error LedgerOnly();
    error InvalidForcedItem();
    error InvalidCallData();
    error DelegatedCall();
    error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed);

    /// @notice Sends `amount` of `asset` from the caller. It needs no approval.
    /// The destination's fee is charged as gas, not taken from `msg.value`.
    /// @param destination A rollup's chain id, or the base ledger's for a withdrawal.
    /// @param asset A registered token with `msg.value == 0`, or zero for the native asset with `msg.value == amount`.
    /// @param deadlineMs Unix time in milliseconds at which the message expires. 0 means never.
    /// @param gasLimit Gas for the recipient's `receiveMessage`, charged to this call. 0 makes a plain payment.
    function send(
        uint64 destination,
        address recipient,
        address asset,
        uint256 amount,
        uint64 deadlineMs,
        uint64 gasLimit,
        bytes calldata payload
    ) external payable returns (bytes32 messageId);

    /// @notice Like `send`. If the value comes back, the gateway then calls the sender's `onMessageReturned`.
    /// @param callbackGasLimit Gas for that callback, charged to this call.
    function sendWithCallback(
        uint64 destination,
        address recipient,
        address asset,
        uint256 amount,
        uint64 deadlineMs,
        uint64 gasLimit,
        bytes calldata payload,
        uint64 callbackGasLimit
    ) external payable returns (bytes32 messageId);

    /// @notice Like `sendWithCallback`, unless the caller has used `referenceId` on this chain, even for a send that
    /// came back. A plain payment may name this chain as its destination: it is then paid at once, and has the id zero.
    /// @param expiryMs Unix time in milliseconds from which this call is refused, at most 30 days ahead. The gateway
    /// remembers the reference at least until then.
    function sendWithReference(
        uint64 destination,
        address recipient,
        address asset,
        uint256 amount,
        uint64 deadlineMs,
        uint64 gasLimit,
        bytes calldata payload,
        uint64 callbackGasLimit,
        bytes32 referenceId,
        uint64 expiryMs
    ) external payable returns (bytes32 messageId);

    /// @notice Makes a `sendWithReference` without a deadline or a call for each of `payouts`, or for none of them.
    /// `msg.value` is the sum of their amounts of the native asset.
    function sendPayouts(Payout[] calldata payouts) external payable;

    /// @notice Returns the expiry with which `sender` has used each reference, or 0 if it is unused or forgotten.
    function getReferenceExpiries(address sender, bytes32[] calldata referenceIds)
        external
        view
        returns (uint64[] memory expiriesMs);

    /// @notice ERC-7786. Without attributes the message has no deadline and 500,000 gas.
    /// @param recipient An ERC-7930 address.
    /// @param attributes `deliverBefore(uint256)` in seconds, `minGasLimit(uint256)` and `callbackGasLimit(uint256)`.
    /// A contract that sets a deadline must also ask for a callback, because an expired message cannot be resent.
    function sendMessage(bytes calldata recipient, bytes calldata payload, bytes[] calldata attributes)
        external
        payable
        returns (bytes32 sendId);

    /// @notice ERC-7786.
    function supportsAttribute(bytes4 selector) external view returns (bool);

    /// @notice Sends a reverted and returned `sendMessage` again, if it had no value and no callback. Anyone may call
    /// this, once for each message. All arguments but the last are the original message's fields.
    /// @param newGasLimit At least `gasLimit`.
    function resend(
        uint64 destination,
        uint64 nonce,
        address sender,
        address recipient,
        uint64 deadlineMs,
        uint64 gasLimit,
        bytes calldata payload,
        uint64 newGasLimit
    ) external returns (bytes32 messageId);

    /// @notice Returns whether the message was returned and has not been resent.
    function isResendable(bytes32 messageId) external view returns (bool);

    /// @notice Describes the message being executed, and reverts outside a delivery. Every contract in the delivery's
    /// call stack gets the same answer, so act on it only when the gateway is the caller.
    function getCurrentMessage()
        external
        view
        returns (bytes32 messageId, uint64 source, address sender, address recipient, address asset, uint256 amount);

    /// @notice On the base ledger: pays to include an encoded transaction or delivery on a rollup, bypassing the sequencers.
    function forceInclude(uint64 chainId, bytes calldata item) external;

    /// @notice On the base ledger: pays to include a signed transaction on a rollup, bypassing the sequencers.
    function forceTransaction(uint64 chainId, bytes calldata transaction) external;
}
