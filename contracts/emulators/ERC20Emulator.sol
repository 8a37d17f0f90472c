// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {GATEWAY} from "../src/IGateway.sol";
import {Emulator} from "./Emulator.sol";

/// @notice The ERC-20 of a registered token. A balance is in the slot of its holder's address. From `REGISTRY_SLOT` follow the total
/// supply, the decimals, the gas of a new key, a length in words, and that many words of `abi.encode(name, symbol)`.
abstract contract ERC20Emulator is Emulator {
    uint256 internal constant WRITE_GAS = 12_000;
    /// Of a new slot in this EVM, and of what follows it.
    uint256 private constant NEW_SLOT_GAS = 24_000;

    event Transfer(address indexed from, address indexed to, uint256 value);
    event Approval(address indexed owner, address indexed spender, uint256 value);

    error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed);
    error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed);
    error ERC20InvalidSender(address sender);
    error ERC20InvalidReceiver(address receiver);
    error ERC20InvalidSpender(address spender);

    function transfer(address to, uint256 value) external usesGas(computeWriteGas(balanceOf(to))) returns (bool) {
        moveBalance(msg.sender, to, value);
        return true;
    }

    function transferFrom(address from, address to, uint256 value)
        external
        usesGas(WRITE_GAS + computeWriteGas(balanceOf(to)))
        returns (bool)
    {
        uint256 allowed = allowance(from, msg.sender);
        if (allowed < value) revert ERC20InsufficientAllowance(msg.sender, allowed, value);
        if (allowed != type(uint256).max) writeSlot(deriveAllowanceSlot(from, msg.sender), allowed - value);
        moveBalance(from, to, value);
        return true;
    }

    function approve(address spender, uint256 value)
        external
        usesGas(computeWriteGas(allowance(msg.sender, spender)))
        returns (bool)
    {
        setAllowance(msg.sender, spender, value);
        return true;
    }

    /// Takes the amount of a message off the chain. The precompile has no such function.
    function debitMessage(address from, uint256 value) external {
        if (msg.sender != address(GATEWAY)) revert ERC20InvalidSpender(msg.sender);
        debitBalance(from, value);
        writeSlot(REGISTRY_SLOT, totalSupply() - value);
        emit Transfer(from, address(0), value);
    }

    /// Brings the amount of a message or a return onto the chain. The precompile has no such function.
    function creditMessage(address to, uint256 value) external {
        if (msg.sender != address(GATEWAY)) revert ERC20InvalidSpender(msg.sender);
        writeSlot(uint160(to), balanceOf(to) + value);
        writeSlot(REGISTRY_SLOT, totalSupply() + value);
        emit Transfer(address(0), to, value);
    }

    function name() external view returns (string memory text) {
        (text,) = readNames();
    }

    function symbol() external view returns (string memory text) {
        (, text) = readNames();
    }

    function decimals() external view returns (uint8) {
        return uint8(readSlot(REGISTRY_SLOT + 1));
    }

    function totalSupply() public view returns (uint256) {
        return readSlot(REGISTRY_SLOT);
    }

    function balanceOf(address account) public view returns (uint256) {
        return readSlot(uint160(account));
    }

    function allowance(address owner, address spender) public view returns (uint256) {
        return readSlot(deriveAllowanceSlot(owner, spender));
    }

    function setAllowance(address owner, address spender, uint256 value) internal {
        if (spender == address(0)) revert ERC20InvalidSpender(spender);
        writeLastSlot(deriveAllowanceSlot(owner, spender), value);
        emit Approval(owner, spender, value);
    }

    function moveBalance(address from, address to, uint256 value) internal {
        if (from == address(0)) revert ERC20InvalidSender(from);
        if (to == address(0) || to == address(GATEWAY) || isTokenAddress(to)) {
            revert ERC20InvalidReceiver(to);
        }
        debitBalance(from, value);
        writeLastSlot(uint160(to), balanceOf(to) + value);
        emit Transfer(from, to, value);
    }

    function debitBalance(address from, uint256 value) private {
        uint256 balance = balanceOf(from);
        if (balance < value) revert ERC20InsufficientBalance(from, balance, value);
        writeSlot(uint160(from), balance - value);
    }

    /// A transaction's own call has no gas for a new slot, which the precompile gives it for free. Nothing else in that
    /// transaction reads the slot, so the replay of a real one omits the write instead of failing.
    function writeLastSlot(uint256 slot, uint256 value) private {
        // solhint-disable-next-line avoid-tx-origin
        if (gasleft() > NEW_SLOT_GAS || msg.sender != tx.origin || readSlot(slot) != 0) writeSlot(slot, value);
    }

    /// Returns the gas of replacing `previous`. A transaction's own call pays nothing more for a new key.
    function computeWriteGas(uint256 previous) internal view returns (uint256) {
        // solhint-disable-next-line avoid-tx-origin
        return previous == 0 && msg.sender != tx.origin ? readSlot(REGISTRY_SLOT + 2) : WRITE_GAS;
    }

    function readNames() internal view returns (string memory, string memory) {
        uint256[] memory words = new uint256[](readSlot(REGISTRY_SLOT + 3));
        for (uint256 index = 0; index < words.length; ++index) {
            words[index] = readSlot(REGISTRY_SLOT + 4 + index);
        }
        return abi.decode(abi.encodePacked(words), (string, string));
    }

    /// The same as the nodes' `derive_allowance_slot`.
    function deriveAllowanceSlot(address owner, address spender) private pure returns (uint256) {
        return (uint256(sha256(abi.encodePacked(uint8(5), owner, spender))) & ~uint256(0xff)) | 5 | (1 << 255);
    }
}
