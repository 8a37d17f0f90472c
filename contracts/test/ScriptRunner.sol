// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

// CALLCODE, raw return data and an endless loop need assembly.
/* solhint-disable no-inline-assembly, no-empty-blocks */

/// @title A test contract that runs a script when called, as a recipient, or in its callback
contract ScriptRunner {
    enum Action {
        Call,
        DelegateCall,
        StaticCall,
        CallCode,
        Create,
        Revert,
        Return,
        Loop
    }

    struct Step {
        Action action;
        address target;
        uint256 value;
        bytes data;
    }

    uint256 public runCount;
    bytes private callbackScript;

    event StepFinished(bool success, bytes output);

    receive() external payable {}

    function setCallbackScript(Step[] calldata steps) external {
        callbackScript = abi.encode(steps);
    }

    function receiveMessage(bytes32, bytes calldata, bytes calldata payload) external payable returns (bytes4) {
        runScript(abi.decode(payload, (Step[])));
        return this.receiveMessage.selector;
    }

    function onMessageReturned(bytes32, uint64, address, uint256, bool) external {
        runScript(abi.decode(callbackScript, (Step[])));
    }

    function runScript(Step[] memory steps) public payable {
        runCount++;
        for (uint256 index = 0; index < steps.length; index++) {
            bool success = _runStep(steps[index]);
            uint256 size;
            assembly { size := returndatasize() }
            bytes memory output = new bytes(size);
            assembly { returndatacopy(add(output, 32), 0, size) }
            emit StepFinished(success, output);
        }
    }

    function _runStep(Step memory step) private returns (bool success) {
        (Action action, address target, uint256 value, bytes memory data) =
            (step.action, step.target, step.value, step.data);
        assembly {
            // A step that halts consumes all of its gas, so half is kept for the later steps.
            let stepGas := div(gas(), 2)
            let start := add(data, 32)
            switch action
            case 0 { success := call(stepGas, target, value, start, mload(data), 0, 0) }
            case 1 { success := delegatecall(stepGas, target, start, mload(data), 0, 0) }
            case 2 { success := staticcall(stepGas, target, start, mload(data), 0, 0) }
            case 3 { success := callcode(stepGas, target, value, start, mload(data), 0, 0) }
            case 4 { success := gt(create(value, start, mload(data)), 0) }
            case 5 { revert(start, mload(data)) }
            case 6 { return(start, mload(data)) }
            default { for {} 1 {} {} }
        }
    }
}
