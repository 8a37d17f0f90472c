// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {SwapToken} from "./SwapToken.sol";

/// A constant-product pool with a fee of 0.3%, a reentrancy lock and cumulative prices. It pays first, and then checks
/// its balances against the product of its reserves.
contract SwapPool {
    SwapToken public baseToken;
    SwapToken public quoteToken;
    uint112 private baseReserve;
    uint112 private quoteReserve;
    uint32 private updatedAt;
    uint256 public cumulativeBasePrice;
    uint256 public cumulativeQuotePrice;
    /// 1 outside a swap, and 2 inside.
    uint256 private lockState;

    event Swapped(
        address indexed caller,
        address indexed recipient,
        uint256 baseIn,
        uint256 quoteIn,
        uint256 baseOut,
        uint256 quoteOut
    );
    event ReservesUpdated(uint256 baseReserve, uint256 quoteReserve);

    error Locked();
    error InvalidOutput();
    error TransferFailed();
    error ProductDecreased();
    error ReserveOverflow();

    modifier withLock() {
        if (lockState != 1) revert Locked();
        lockState = 2;
        _;
        lockState = 1;
    }

    function getReserves() external view returns (uint112, uint112, uint32) {
        return (baseReserve, quoteReserve, updatedAt);
    }

    /// Pays the outputs to `recipient`. The caller has already transferred the input to the pool.
    function swap(uint256 baseOut, uint256 quoteOut, address recipient) external withLock {
        (uint256 oldBase, uint256 oldQuote) = (baseReserve, quoteReserve);
        if (baseOut + quoteOut == 0 || baseOut > oldBase - 1 || quoteOut > oldQuote - 1) revert InvalidOutput();
        if (baseOut > 0 && !baseToken.transfer(recipient, baseOut)) revert TransferFailed();
        if (quoteOut > 0 && !quoteToken.transfer(recipient, quoteOut)) revert TransferFailed();
        uint256 base = baseToken.balanceOf(address(this));
        uint256 quote = quoteToken.balanceOf(address(this));
        uint256 baseIn = base + baseOut - oldBase;
        uint256 quoteIn = quote + quoteOut - oldQuote;
        if ((base * 1000 - baseIn * 3) * (quote * 1000 - quoteIn * 3) < oldBase * oldQuote * 1e6) {
            revert ProductDecreased();
        }
        updateReserves(base, quote);
        emit Swapped(msg.sender, recipient, baseIn, quoteIn, baseOut, quoteOut);
    }

    function updateReserves(uint256 base, uint256 quote) private {
        if (base > type(uint112).max || quote > type(uint112).max) revert ReserveOverflow();
        unchecked {
            uint32 elapsedSeconds = uint32(block.timestamp) - updatedAt;
            if (elapsedSeconds > 0) {
                cumulativeBasePrice += ((uint256(quoteReserve) << 112) / baseReserve) * elapsedSeconds;
                cumulativeQuotePrice += ((uint256(baseReserve) << 112) / quoteReserve) * elapsedSeconds;
            }
        }
        (baseReserve, quoteReserve, updatedAt) = (uint112(base), uint112(quote), uint32(block.timestamp));
        emit ReservesUpdated(base, quote);
    }
}
