// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {IGateway} from "../src/IGateway.sol";
import {Emulator} from "./Emulator.sol";
import {TokenEmulator} from "./TokenEmulator.sol";

/// @notice The gateway, without an outbox: a send takes its amount and its gas, and returns the id 0. The slot
/// `REGISTRY_SLOT + chainId` holds that chain's minimum base fee, and `REGISTRY_SLOT` this chain's gas for a new key.
contract GatewayEmulator is Emulator, IGateway {
    // A payload in call data would take a stack slot too many.
    // solhint-disable gas-calldata-parameters
    uint256 private constant QUEUE_GAS = 12_000;
    uint256 private constant REFERENCE_GAS = 24_000;
    uint256 private constant DEFAULT_MESSAGE_GAS = 500_000;
    bytes4 private constant DELIVER_BEFORE = bytes4(keccak256("deliverBefore(uint256)"));
    bytes4 private constant MIN_GAS_LIMIT = bytes4(keccak256("minGasLimit(uint256)"));
    bytes4 private constant CALLBACK_GAS_LIMIT = bytes4(keccak256("callbackGasLimit(uint256)"));

    function send(uint64 destination, address, address asset, uint256 amount, uint64, uint64 gasLimit, bytes memory payload)
        external
        payable
        returns (bytes32)
    {
        return chargeSend(asset, amount, computeFeeGas(destination, gasLimit, payload.length));
    }

    function sendWithCallback(
        uint64 destination,
        address,
        address asset,
        uint256 amount,
        uint64,
        uint64 gasLimit,
        bytes memory payload,
        uint64 callbackGasLimit
    ) external payable returns (bytes32) {
        uint256 callbackGas = callbackGasLimit > 0 ? callbackGasLimit + readSlot(REGISTRY_SLOT) : 0;
        return chargeSend(asset, amount, computeFeeGas(destination, gasLimit, payload.length) + callbackGas);
    }

    function sendWithReference(
        uint64 destination,
        address,
        address asset,
        uint256 amount,
        uint64,
        uint64 gasLimit,
        bytes memory payload,
        uint64 callbackGasLimit,
        bytes32 referenceId,
        uint64 expiryMs
    ) external payable returns (bytes32) {
        uint256 sendGas = useReference(referenceId, expiryMs);
        if (callbackGasLimit > 0) sendGas += callbackGasLimit + readSlot(REGISTRY_SLOT);
        if (destination == block.chainid) sendGas += readSlot(REGISTRY_SLOT);
        else sendGas += computeFeeGas(destination, gasLimit, payload.length);
        return chargeSend(asset, amount, sendGas);
    }

    function sendPayouts(Payout[] calldata payouts) external payable {
        uint256 sendGas = 0;
        uint256 value = 0;
        for (uint256 index = 0; index < payouts.length; ++index) {
            Payout calldata payout = payouts[index];
            sendGas += QUEUE_GAS + useReference(payout.referenceId, payout.expiryMs);
            if (payout.destination == block.chainid) sendGas += readSlot(REGISTRY_SLOT);
            else sendGas += computeFeeGas(payout.destination, 0, 0);
            if (payout.asset == address(0)) value += payout.amount;
            else TokenEmulator(payout.asset).debitMessage(msg.sender, payout.amount);
        }
        chargeSend(address(0), value, sendGas);
    }

    function sendMessage(bytes calldata recipient, bytes calldata payload, bytes[] calldata attributes)
        external
        payable
        returns (bytes32)
    {
        uint256 gasLimit = DEFAULT_MESSAGE_GAS;
        uint256 callbackGas = readSlot(REGISTRY_SLOT);
        for (uint256 index = 0; index < attributes.length; ++index) {
            bytes4 selector = bytes4(attributes[index]);
            if (!supportsAttribute(selector)) revert UnsupportedAttribute(selector);
            uint256 value = abi.decode(attributes[index][4:], (uint256));
            if (selector == MIN_GAS_LIMIT && value > 0) gasLimit = value;
            if (selector == CALLBACK_GAS_LIMIT) callbackGas += value;
        }
        uint256 feeGas = computeFeeGas(decodeChainId(recipient), gasLimit, payload.length);
        return chargeSend(address(0), msg.value, feeGas + callbackGas);
    }

    function resend(uint64 destination, uint64, address, address, uint64, uint64, bytes memory payload, uint64 gasLimit)
        external
        returns (bytes32)
    {
        return chargeSend(address(0), 0, computeFeeGas(destination, gasLimit, payload.length) + readSlot(REGISTRY_SLOT));
    }

    // solhint-disable no-empty-blocks
    /// The gas is that for an item of 250,000,000 declared gas, the maximum.
    function forceInclude(uint64, bytes calldata) external usesGas(25_000 + 250_000_000 / 32) {}

    function forceTransaction(uint64, bytes calldata) external usesGas(25_000 + (1 << 24) / 32) {}
    // solhint-enable no-empty-blocks

    function isResendable(bytes32 messageId) external view returns (bool) {
        return uint64(readSlot(uint256(messageId))) == 1;
    }

    function getCurrentMessage() external pure returns (bytes32, uint64, address, address, address, uint256) {
        revert NoCurrentMessage();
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

    /// Returns the gas of the use.
    function useReference(bytes32 referenceId, uint64 expiryMs) private returns (uint256) {
        uint64 storedExpiryMs = uint64(readSlot(deriveReferenceSlot(msg.sender, referenceId)) >> 192);
        if (storedExpiryMs > 0) revert ReferenceUsed(referenceId, storedExpiryMs);
        writeSlot(deriveReferenceSlot(msg.sender, referenceId), uint256(expiryMs) << 192);
        return REFERENCE_GAS + readSlot(REGISTRY_SLOT);
    }

    function chargeSend(address asset, uint256 amount, uint256 sendGas)
        private
        usesGas(QUEUE_GAS + sendGas)
        returns (bytes32)
    {
        uint256 expected = asset == address(0) ? amount : 0;
        if (msg.value != expected) revert ValueMismatch(expected, msg.value);
        if (asset != address(0)) TokenEmulator(asset).debitMessage(msg.sender, amount);
        return 0;
    }

    /// Returns the gas that pays a message's fee while both chains are at their minimum base fees.
    function computeFeeGas(uint64 destination, uint256 gasLimit, uint256 payloadSize) private view returns (uint256) {
        uint256 price = destination == 0 ? 0 : readSlot(REGISTRY_SLOT + destination);
        if (price == 0) revert UnknownChain(destination);
        if (destination == block.chainid) revert SendToOwnChain(destination);
        return (21_000 + gasLimit + 16 * payloadSize) * price / readSlot(REGISTRY_SLOT + block.chainid);
    }

    function deriveReferenceSlot(address sender, bytes32 referenceId) private pure returns (uint256) {
        return (1 << 192) | uint192(uint256(keccak256(abi.encodePacked(sender, referenceId))));
    }

    function decodeChainId(bytes calldata recipient) private pure returns (uint64) {
        uint256 size = recipient.length > 4 ? uint8(recipient[4]) : 0;
        if (size == 0 || size > 8 || recipient.length != 26 + size) revert InvalidInteroperableAddress(recipient);
        return uint64(bytes8(recipient[5:5 + size]) >> (64 - 8 * size));
    }
}
