// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {SwapPool} from "./SwapPool.sol";
import {SwapToken} from "./SwapToken.sol";

interface IMessageSource {
    function getCurrentMessage() external view returns (bytes32, uint64, address, address, address, uint256);
}

/// Swaps through pools that all have the wrapped native asset as their quote token.
contract SwapRouter {
    address private constant GATEWAY = address(0x7786);

    event MessageSwapped(bytes32 indexed messageId, address indexed sender, uint256 output, uint256 fee);

    error CallerIsNotGateway();
    error WrongAsset(address asset);
    error TransferFailed();
    error OutputTooLow(uint256 output, uint256 minimum);

    /// Sells `amount` of the base token of `inputPool`, and buys that of `outputPool` with the proceeds.
    function swapTokens(SwapPool inputPool, SwapPool outputPool, uint256 amount, uint256 minOutput, address recipient)
        external
        returns (uint256)
    {
        (uint256 base, uint256 quote,) = inputPool.getReserves();
        uint256 proceeds = computeOutput(amount, base, quote);
        if (!inputPool.baseToken().transferFrom(msg.sender, address(inputPool), amount)) revert TransferFailed();
        inputPool.swap(0, proceeds, address(outputPool));
        return buyBaseToken(outputPool, proceeds, minOutput, recipient);
    }

    /// Wraps the native asset of a message from another rollup, and buys a base token for its sender. The router keeps
    /// 0.1% of the output.
    function receiveMessage(bytes32 id, bytes calldata, bytes calldata payload) external payable returns (bytes4) {
        if (msg.sender != GATEWAY) revert CallerIsNotGateway();
        (,, address sender,, address asset,) = IMessageSource(GATEWAY).getCurrentMessage();
        if (asset != address(0)) revert WrongAsset(asset);
        (SwapPool pool, uint256 minOutput) = abi.decode(payload, (SwapPool, uint256));
        SwapToken quoteToken = pool.quoteToken();
        quoteToken.deposit{value: msg.value}();
        if (!quoteToken.transfer(address(pool), msg.value)) revert TransferFailed();
        uint256 output = buyBaseToken(pool, msg.value, minOutput, address(this));
        if (!pool.baseToken().transfer(sender, output - output / 1000)) revert TransferFailed();
        emit MessageSwapped(id, sender, output, output / 1000);
        return this.receiveMessage.selector;
    }

    function buyBaseToken(SwapPool pool, uint256 amount, uint256 minOutput, address recipient)
        private
        returns (uint256 output)
    {
        (uint256 base, uint256 quote,) = pool.getReserves();
        output = computeOutput(amount, quote, base);
        if (output < minOutput) revert OutputTooLow(output, minOutput);
        pool.swap(output, 0, recipient);
    }

    function computeOutput(uint256 amount, uint256 inputReserve, uint256 outputReserve) private pure returns (uint256) {
        uint256 amountAfterFee = amount * 997;
        return (amountAfterFee * outputReserve) / (inputReserve * 1000 + amountAfterFee);
    }
}
