// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {InboxEmulator} from "./InboxEmulator.sol";
import {TokenEmulator} from "./TokenEmulator.sol";

/// @notice The gateway, without an outbox: a send is checked, takes its amount and its gas, and emits its events. Its id
/// differs from the real one. The slot `REGISTRY_SLOT + chainId` holds that chain's minimum base fee, `REGISTRY_SLOT`
/// this chain's gas for a new key, and `NONCE_SLOT + chainId` one more than the next nonce towards that chain.
contract GatewayEmulator is InboxEmulator {
    // A payload in call data would take a stack slot too many.
    // solhint-disable gas-calldata-parameters
    // solhint-disable-next-line gas-struct-packing
    struct Message {
        uint64 source;
        uint64 destination;
        uint64 nonce;
        address sender;
        address recipient;
        address asset;
        uint256 amount;
        uint64 deadlineMs;
        uint64 gasLimit;
        uint64 callbackGasLimit;
        bool isResendable;
        bytes32 referenceId;
        bytes payload;
    }

    uint256 private constant NONCE_SLOT = REGISTRY_SLOT + (1 << 64);
    uint256 private constant QUEUE_GAS = 12_000;
    uint256 private constant REFERENCE_GAS = 24_000;
    uint64 private constant DEFAULT_MESSAGE_GAS = 500_000;
    uint256 private constant MAX_MESSAGE_GAS = 8_000_000;
    uint256 private constant MAX_CALLBACK_GAS = 1_000_000;
    uint256 private constant MAX_PAYLOAD_BYTES = 120 * 1024;
    bytes4 private constant DELIVER_BEFORE = bytes4(keccak256("deliverBefore(uint256)"));
    bytes4 private constant MIN_GAS_LIMIT = bytes4(keccak256("minGasLimit(uint256)"));
    bytes4 private constant CALLBACK_GAS_LIMIT = bytes4(keccak256("callbackGasLimit(uint256)"));

    function send(
        uint64 destination,
        address recipient,
        address asset,
        uint256 amount,
        uint64 deadlineMs,
        uint64 gasLimit,
        bytes memory payload
    ) external payable returns (bytes32) {
        return sendWithCallback(destination, recipient, asset, amount, deadlineMs, gasLimit, payload, 0);
    }

    function sendWithCallback(
        uint64 destination,
        address recipient,
        address asset,
        uint256 amount,
        uint64 deadlineMs,
        uint64 gasLimit,
        bytes memory payload,
        uint64 callbackGasLimit
    ) public payable returns (bytes32) {
        Message memory message = createMessage(destination, recipient, asset, amount);
        (message.deadlineMs, message.gasLimit) = (deadlineMs, gasLimit);
        (message.payload, message.callbackGasLimit) = (payload, callbackGasLimit);
        return sendAlone(message, 0);
    }

    function sendWithReference(
        uint64 destination,
        address recipient,
        address asset,
        uint256 amount,
        uint64 deadlineMs,
        uint64 gasLimit,
        bytes memory payload,
        uint64 callbackGasLimit,
        bytes32 referenceId,
        uint64 expiryMs
    ) external payable returns (bytes32) {
        if (referenceId == 0) revert ZeroReference();
        Message memory message = createMessage(destination, recipient, asset, amount);
        message.deadlineMs = deadlineMs;
        message.gasLimit = gasLimit;
        message.payload = payload;
        message.callbackGasLimit = callbackGasLimit;
        message.referenceId = referenceId;
        return sendAlone(message, expiryMs);
    }

    function sendPayouts(Payout[] calldata payouts) external payable {
        (uint256 startGas, uint256 operationGas, uint256 value) = (gasleft(), 0, 0);
        for (uint256 index = 0; index < payouts.length; ++index) {
            Payout calldata payout = payouts[index];
            if (payout.referenceId == 0) revert ZeroReference();
            Message memory message = createMessage(payout.destination, payout.recipient, payout.asset, payout.amount);
            message.referenceId = payout.referenceId;
            (, uint256 sendGas) = makeSend(message, payout.expiryMs);
            operationGas += sendGas;
            if (payout.asset == address(0)) value += payout.amount;
        }
        if (msg.value != value) revert ValueMismatch(value, msg.value);
        burnGas(startGas, operationGas);
    }

    function sendMessage(bytes memory recipient, bytes memory payload, bytes[] calldata attributes)
        external
        payable
        returns (bytes32 sendId)
    {
        Message memory message = createMessage(0, address(0), address(0), msg.value);
        (message.destination, message.recipient) = decodeAddress(recipient);
        (message.gasLimit, message.payload) = (DEFAULT_MESSAGE_GAS, payload);
        for (uint256 index = 0; index < attributes.length; ++index) {
            applyAttribute(message, attributes[index]);
        }
        // solhint-disable-next-line avoid-tx-origin
        if (msg.sender != tx.origin && message.deadlineMs > 0 && message.callbackGasLimit == 0) {
            revert DeadlineWithoutCallback();
        }
        message.isResendable = msg.value == 0 && message.callbackGasLimit == 0;
        sendId = sendAlone(message, 0);
        emit MessageSent(sendId, encodeAddress(message.source, msg.sender), recipient, payload, msg.value, attributes);
    }

    function resend(
        uint64 destination,
        uint64 nonce,
        address sender,
        address recipient,
        uint64 deadlineMs,
        uint64 gasLimit,
        bytes memory payload,
        uint64 newGasLimit
    ) external returns (bytes32 messageId) {
        if (newGasLimit < gasLimit) revert GasLimitTooLow(newGasLimit, gasLimit);
        Message memory message = createMessage(destination, recipient, address(0), 0);
        (message.nonce, message.sender) = (nonce, sender);
        (message.deadlineMs, message.gasLimit) = (deadlineMs, gasLimit);
        (message.payload, message.isResendable) = (payload, true);
        bytes32 originalId = computeId(message);
        claimResend(originalId);
        message.gasLimit = newGasLimit;
        messageId = sendAlone(message, 0);
        emit MessageResent(originalId, messageId);
    }

    // solhint-disable no-empty-blocks
    /// The gas is that for an item of 250,000,000 declared gas, the maximum.
    function forceInclude(uint64, bytes calldata) external usesGas(25_000 + 250_000_000 / 32) {}

    function forceTransaction(uint64, bytes calldata) external usesGas(25_000 + (1 << 24) / 32) {}

    /// For a mock with an outbox.
    function storeMessage(bytes32 id, Message memory message) internal virtual {}

    /// A real chain's state has real ids, so only a mock can check one.
    function claimResend(bytes32 id) internal virtual {}
    // solhint-enable no-empty-blocks

    function isResendable(bytes32 messageId) public view returns (bool) {
        return uint64(readSlot(uint256(messageId))) == 1;
    }

    function getReferenceExpiries(address sender, bytes32[] calldata referenceIds)
        external
        view
        returns (uint64[] memory expiriesMs)
    {
        expiriesMs = new uint64[](referenceIds.length);
        for (uint256 index = 0; index < referenceIds.length; ++index) {
            expiriesMs[index] = uint64(readSlot(deriveReferenceSlot(sender, referenceIds[index])) >> 192);
        }
    }

    function supportsAttribute(bytes4 selector) public pure returns (bool) {
        return selector == DELIVER_BEFORE || selector == MIN_GAS_LIMIT || selector == CALLBACK_GAS_LIMIT;
    }

    function deriveNonceSlot(uint64 destination) internal view virtual returns (uint256) {
        return NONCE_SLOT + destination;
    }

    function createMessage(uint64 destination, address recipient, address asset, uint256 amount)
        private
        view
        returns (Message memory message)
    {
        (message.source, message.destination, message.sender) = (uint64(block.chainid), destination, msg.sender);
        (message.recipient, message.asset, message.amount) = (recipient, asset, amount);
    }

    function applyAttribute(Message memory message, bytes calldata attribute) private pure {
        bytes4 selector = bytes4(attribute);
        if (!supportsAttribute(selector)) revert UnsupportedAttribute(selector);
        if (attribute.length != 36) revert InvalidAttribute(attribute);
        uint256 value = abi.decode(attribute[4:], (uint256));
        if (selector == DELIVER_BEFORE) message.deadlineMs = saturate(uint256(saturate(value)) * 1000);
        if (selector == MIN_GAS_LIMIT && value > 0) message.gasLimit = saturate(value);
        if (selector == CALLBACK_GAS_LIMIT) message.callbackGasLimit = saturate(value);
    }

    /// Makes the only send of a call.
    function sendAlone(Message memory message, uint64 expiryMs) private returns (bytes32 id) {
        uint256 startGas = gasleft();
        uint256 expected = message.asset == address(0) ? message.amount : 0;
        if (msg.value != expected) revert ValueMismatch(expected, msg.value);
        uint256 sendGas;
        (id, sendGas) = makeSend(message, expiryMs);
        burnGas(startGas, sendGas);
    }

    /// Returns the id of `message`, and the gas of its send while both chains are at their minimum base fees.
    function makeSend(Message memory message, uint64 expiryMs) private returns (bytes32 id, uint256 sendGas) {
        bool hasReference = message.referenceId != 0;
        sendGas = QUEUE_GAS + (hasReference ? useReference(message.referenceId, expiryMs) : 0);
        bool isLocal = hasReference && message.destination == block.chainid && message.gasLimit == 0;
        if (isLocal || message.isResendable || message.callbackGasLimit > 0) sendGas += readSlot(REGISTRY_SLOT);
        if (!isLocal) sendGas += message.callbackGasLimit + computeFeeGas(message);
        validateMessage(message);
        if (message.asset != address(0)) TokenEmulator(message.asset).debitMessage(msg.sender, message.amount);
        if (isLocal) payLocally(message);
        else id = queueMessage(message);
        if (hasReference) emitPaymentSent(id, message);
    }

    function queueMessage(Message memory message) private returns (bytes32 id) {
        uint256 slot = deriveNonceSlot(message.destination);
        message.nonce = uint64(readSlot(slot) == 0 ? 0 : readSlot(slot) - 1);
        writeSlot(slot, message.nonce + 2);
        id = computeId(message);
        emit MessageQueued(id, message.destination, message.nonce);
        storeMessage(id, message);
    }

    function payLocally(Message memory message) private {
        creditAsset(message.asset, message.recipient, message.amount);
        emit PaymentDelivered(
            0, message.recipient, message.referenceId, message.source, message.sender, message.asset, message.amount
        );
    }

    function emitPaymentSent(bytes32 id, Message memory message) private {
        emit PaymentSent(
            id, msg.sender, message.referenceId, message.destination, message.recipient, message.asset, message.amount
        );
    }

    function validateMessage(Message memory message) private view {
        (uint64 timestampMs, uint256 size) = (uint64(block.timestamp * 1000), message.payload.length);
        address recipient = message.recipient;
        if (message.asset != address(0) && !(isTokenAddress(message.asset) && message.asset.code.length > 0)) {
            revert UnknownAsset(message.asset);
        }
        if (message.deadlineMs > 0 && !(timestampMs < message.deadlineMs)) {
            revert DeadlinePassed(message.deadlineMs, timestampMs);
        }
        if (size > MAX_PAYLOAD_BYTES) revert PayloadTooLarge(size, MAX_PAYLOAD_BYTES);
        if (message.gasLimit == 0 && size > 0) revert PayloadWithoutGas();
        if (message.gasLimit > MAX_MESSAGE_GAS) revert GasLimitTooHigh(message.gasLimit, MAX_MESSAGE_GAS);
        if (message.callbackGasLimit > MAX_CALLBACK_GAS) {
            revert GasLimitTooHigh(message.callbackGasLimit, MAX_CALLBACK_GAS);
        }
        bool isPrecompile = uint160(recipient) < 0x12 || recipient == address(0x100) || recipient == address(this);
        if (message.gasLimit == 0 && (isPrecompile || isTokenAddress(recipient))) revert InvalidRecipient(recipient);
    }

    /// Returns the gas of the use.
    function useReference(bytes32 referenceId, uint64 expiryMs) private returns (uint256) {
        uint64 storedExpiryMs = uint64(readSlot(deriveReferenceSlot(msg.sender, referenceId)) >> 192);
        uint64 timestampMs = uint64(block.timestamp * 1000);
        if (storedExpiryMs > 0) revert ReferenceUsed(referenceId, storedExpiryMs);
        if (!(timestampMs < expiryMs)) revert ReferenceExpired(expiryMs, timestampMs);
        writeSlot(deriveReferenceSlot(msg.sender, referenceId), uint256(expiryMs) << 192);
        return REFERENCE_GAS + readSlot(REGISTRY_SLOT);
    }

    function computeFeeGas(Message memory message) private view returns (uint256) {
        uint256 price = message.destination == 0 ? 0 : readSlot(REGISTRY_SLOT + message.destination);
        if (price == 0) revert UnknownChain(message.destination);
        if (message.destination == block.chainid) revert SendToOwnChain(message.destination);
        uint256 messageGas = 21_000 + uint256(message.gasLimit) + 16 * message.payload.length;
        return messageGas * price / readSlot(REGISTRY_SLOT + block.chainid);
    }

    function computeId(Message memory message) private pure returns (bytes32) {
        return keccak256(abi.encode(message));
    }

    function deriveReferenceSlot(address sender, bytes32 referenceId) private pure returns (uint256) {
        return (1 << 192) | uint192(uint256(keccak256(abi.encodePacked(sender, referenceId))));
    }

    function saturate(uint256 value) private pure returns (uint64) {
        return value > type(uint64).max ? type(uint64).max : uint64(value);
    }

    function decodeAddress(bytes memory recipient) private pure returns (uint64 chainId, address account) {
        uint256 size = recipient.length > 4 ? uint8(recipient[4]) : 0;
        if (size == 0 || size > 8 || recipient.length != 26 + size) revert InvalidInteroperableAddress(recipient);
        uint256 fields = 0;
        for (uint256 index = 5; index < recipient.length; ++index) {
            fields = (fields << 8) | uint8(recipient[index]);
        }
        return (uint64(fields >> 168), address(uint160(fields)));
    }
}
