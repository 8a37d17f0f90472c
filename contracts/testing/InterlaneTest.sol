// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {TokenEmulator} from "../emulators/TokenEmulator.sol";
import {GATEWAY} from "../src/IGateway.sol";
import {CHEATCODES, MockGateway} from "./MockGateway.sol";

/// @title The base of a `forge test` that sends, delivers, expires and returns messages without a network
/// @notice All chains share one state, and differ in `block.chainid`. It can be combined with forge-std's `Test`.
abstract contract InterlaneTest {
    /// @notice It has `statuses`, `revertData`, `getMessage` and `lastMessageId`.
    MockGateway internal constant MOCK_GATEWAY = MockGateway(address(GATEWAY));
    uint256 private constant REGISTRY_SLOT = 1 << 160;

    uint16 private tokenCount;

    error NoDeadline(bytes32 messageId);

    /// @notice Installs the gateway, registers the chain `chainId` and selects it.
    function addChain(uint64 chainId) internal {
        CHEATCODES.etch(address(GATEWAY), type(MockGateway).runtimeCode);
        CHEATCODES.allowCheatcodes(address(GATEWAY));
        // The default gas of a new key, and equal base fees.
        storeRegistryWord(address(GATEWAY), 0, 20_000);
        storeRegistryWord(address(GATEWAY), chainId, 1);
        selectChain(chainId);
    }

    /// @notice Makes the test's own calls run on `chainId`.
    function selectChain(uint64 chainId) internal {
        CHEATCODES.chainId(chainId);
    }

    /// @notice Registers a token on all chains, at the address that a network gives its next asset.
    function addToken(string memory symbol, uint8 decimals) internal returns (TokenEmulator token) {
        token = TokenEmulator(address(uint160(0xa55e700000) + ++tokenCount));
        CHEATCODES.etch(address(token), type(TokenEmulator).runtimeCode);
        bytes memory names = abi.encode(symbol, symbol);
        uint256[] memory words = abi.decode(abi.encodePacked(uint256(32), names.length / 32, names), (uint256[]));
        storeRegistryWord(address(token), 1, decimals);
        storeRegistryWord(address(token), 2, 20_000);
        storeRegistryWord(address(token), 3, words.length);
        storeRegistryWord(address(token), 1 << 32, uint256(keccak256(bytes(symbol))));
        for (uint256 index = 0; index < words.length; ++index) {
            storeRegistryWord(address(token), 4 + index, words[index]);
        }
    }

    function mintToken(TokenEmulator token, address holder, uint256 amount) internal {
        CHEATCODES.prank(address(GATEWAY));
        token.creditMessage(holder, amount);
    }

    /// @notice Executes the oldest message or return that is in flight, and returns the message's id.
    function relayNext() internal returns (bytes32 messageId) {
        return MOCK_GATEWAY.relayNext();
    }

    /// @notice Relays until nothing is in flight, so also each further hop and each return.
    function relayAll() internal {
        while (MOCK_GATEWAY.countQueued() > 0) relayNext();
    }

    /// @notice Moves the time to the deadline of `messageId`, so that its delivery lets it expire.
    function warpToDeadline(bytes32 messageId) internal {
        uint256 deadlineMs = MOCK_GATEWAY.getMessage(messageId).deadlineMs;
        if (deadlineMs == 0) revert NoDeadline(messageId);
        CHEATCODES.warp((deadlineMs + 999) / 1000);
    }

    function storeRegistryWord(address account, uint256 offset, uint256 value) private {
        CHEATCODES.store(account, bytes32(REGISTRY_SLOT + offset), bytes32(value));
    }
}
