// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {FORGE_CHEATCODES, installForgeStub} from "../src/ForgeStubs.sol";
import {GATEWAY} from "../src/IGateway.sol";

interface ICheatcodes {
    function startBroadcast() external;
}

interface IToken {
    function transfer(address recipient, uint256 amount) external returns (bool);
    function decimals() external view returns (uint8);
    function symbol() external view returns (string memory);
}

contract Pay {
    /// The token amount shows the results of both reads.
    function run(IToken token, uint64 destination, address recipient) external {
        installForgeStub(address(GATEWAY));
        installForgeStub(address(token));
        ICheatcodes(address(FORGE_CHEATCODES)).startBroadcast();
        assert(!GATEWAY.supportsAttribute(0) && GATEWAY.supportsAttribute(bytes4(keccak256("minGasLimit(uint256)"))));
        assert(token.transfer(recipient, 100 * uint256(token.decimals()) + bytes(token.symbol()).length));
        GATEWAY.sendWithCallback{value: 7}(destination, recipient, address(0), 7, 0, 0, "", 0);
    }
}
