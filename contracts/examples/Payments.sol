// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

interface IToken {
    function transfer(address to, uint256 value) external returns (bool);
}

error PaymentFailed(address recipient, uint256 amount);

/// @notice Pays `amount` of a registered token, or of the native asset if `asset` is zero.
function payAsset(address asset, address recipient, uint256 amount) {
    bool success;
    if (asset == address(0)) (success,) = recipient.call{value: amount}("");
    else success = IToken(asset).transfer(recipient, amount);
    require(success, PaymentFailed(recipient, amount));
}
