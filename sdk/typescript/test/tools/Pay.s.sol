// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {GATEWAY} from "../src/IGateway.sol";

interface ICheatcodes {
    function startBroadcast() external;
}

interface IToken {
    function transfer(address recipient, uint256 amount) external returns (bool);
    function transferFrom(address owner, address recipient, uint256 amount) external returns (bool);
    function approve(address spender, uint256 amount) external returns (bool);
    function balanceOf(address owner) external view returns (uint256);
    function decimals() external view returns (uint8);
    function symbol() external view returns (string memory);
}

contract Pay {
    /// The token amount shows the results of both reads. Each gas limit comes from forge's own simulation.
    function run(IToken token, uint64 destination, address recipient) external {
        // solhint-disable-next-line gas-small-strings
        ICheatcodes(address(uint160(uint256(keccak256("hevm cheat code"))))).startBroadcast();
        assert(!GATEWAY.supportsAttribute(0) && GATEWAY.supportsAttribute(bytes4(keccak256("minGasLimit(uint256)"))));
        assert(token.transfer(recipient, 100 * uint256(token.decimals())));
        assert(token.approve(msg.sender, type(uint256).max));
        assert(token.transferFrom(msg.sender, recipient, bytes(token.symbol()).length));
        uint256 balance = token.balanceOf(msg.sender);
        GATEWAY.send(destination, recipient, address(token), 3, 0, 900_000, "payload");
        assert(token.balanceOf(msg.sender) == balance - 3);
        bytes memory target = abi.encodePacked(hex"0001000002", uint16(destination), hex"14", recipient);
        GATEWAY.sendMessage(target, "payload", new bytes[](0));
        GATEWAY.sendWithCallback{value: 7}(destination, recipient, address(0), 7, 0, 0, "", 50_000);
    }
}
