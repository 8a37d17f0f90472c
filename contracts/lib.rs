//! The gateway's bindings, which are generated from its Solidity source, and the compiled example and test contracts.

use alloy_primitives::{Bytes, hex};

/// The deployed bytecode of `emulators/GatewayEmulator.sol` and `TokenEmulator.sol`, each as one line of hexadecimal digits.
pub const EMULATORS_HEX: [&str; 2] =
    [include_str!("artifacts/GatewayEmulator.hex"), include_str!("artifacts/TokenEmulator.hex")];
/// Likewise, as rules version 3 released them.
pub const VERSION_3_EMULATORS_HEX: [&str; 2] =
    [include_str!("released/GatewayEmulatorV3.hex"), include_str!("released/TokenEmulatorV3.hex")];
/// The deployed bytecode of `system/SignatureChecker.sol`.
pub const SIGNATURE_CHECKER_HEX: &str = include_str!("artifacts/SignatureChecker.hex");

/// The compiler's output for one contract.
#[derive(Clone, Copy, Debug)]
pub struct Artifact(&'static str);

impl Artifact {
    /// `src/IGateway.sol`.
    pub const GATEWAY: Self = Self(include_str!("artifacts/IGateway.json"));
    /// `examples/Shop.sol`.
    pub const SHOP: Self = Self(include_str!("artifacts/Shop.json"));
    /// `examples/Rewards.sol`.
    pub const REWARDS: Self = Self(include_str!("artifacts/Rewards.json"));
    /// `test/ScriptRunner.sol`.
    pub const SCRIPT_RUNNER: Self = Self(include_str!("artifacts/ScriptRunner.json"));
    /// `test/CrosschainToken.sol`.
    pub const CROSSCHAIN_TOKEN: Self = Self(include_str!("artifacts/CrosschainToken.json"));
    /// `test/LoggingRecipient.sol`.
    pub const LOGGING_RECIPIENT: Self = Self(include_str!("artifacts/LoggingRecipient.json"));
    /// `test/OwnedAccount.sol`.
    pub const OWNED_ACCOUNT: Self = Self(include_str!("artifacts/OwnedAccount.json"));

    /// Returns the artifact, which has the fields `abi` and `bytecode`.
    pub fn parse_json(self) -> serde_json::Value {
        serde_json::from_str(self.0).expect("build.js writes JSON")
    }

    /// Returns the input of the transaction that deploys the contract with ABI-encoded `arguments`.
    pub fn build_init_code(self, arguments: &[u8]) -> Bytes {
        let bytecode = self.parse_json()["bytecode"].as_str().and_then(|text| hex::decode(text).ok());
        [&bytecode.expect("build.js writes hexadecimal bytecode"), arguments].concat().into()
    }
}

alloy_sol_types::sol!(#![sol(extra_derives(Debug, PartialEq, Eq))] "src/IGateway.sol");
alloy_sol_types::sol!(#![sol(extra_derives(Debug, PartialEq, Eq))] "src/IReturnCallback.sol");
alloy_sol_types::sol!(#![sol(extra_derives(Debug, PartialEq, Eq))] "src/ITokenSignatures.sol");
alloy_sol_types::sol!(#![sol(extra_derives(Debug, PartialEq, Eq))] "src/IIssuer.sol");

alloy_sol_types::sol!("emulators/IEmulatedGateway.sol");

alloy_sol_types::sol! {
    #[derive(Debug, PartialEq, Eq)]
    contract Shop {
        constructor(address asset, uint256 price, uint64 rewardsChain, address rewards);
        function buyers(uint256 orderId) external view returns (address);
        function balances(address account) external view returns (uint256);
        function withdrawBalance() external;
        error OrderAlreadyPaid(uint256 orderId);
    }

    contract Rewards {
        function balances(address buyer, address asset) external view returns (uint256);
    }

    #[derive(Debug, PartialEq, Eq)]
    contract ScriptRunner {
        enum Action { Call, DelegateCall, StaticCall, CallCode, Create, Revert, Return, Loop }
        struct Step { Action action; address target; uint256 value; bytes data; }
        function runCount() external view returns (uint256);
        function setCallbackScript(Step[] steps) external;
        function runScript(Step[] steps) external payable;
        event StepFinished(bool success, bytes output);
    }

    contract CrosschainToken {
        function linkToken(uint64 chainId, address token) external;
        function crosschainTransfer(bytes to, uint256 amount) external returns (bytes32);
    }

    #[derive(Debug, PartialEq, Eq)]
    contract LoggingRecipient {
        event MessageReceived(bytes32 receiveId, uint256 source, address sender, bytes payload, uint256 value);
    }
}
