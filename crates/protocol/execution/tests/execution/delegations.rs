//! EIP-7702. The network's first wallet is the sponsor, and its other wallet delegates.

use alloy_eips::eip7702::SignedAuthorization;
use alloy_primitives::hex;

use crate::harness::*;

const NEW_KEY: Hash = Hash::repeat_byte(9);

fn create_designator(delegate: Address) -> Vec<u8> {
    [&hex!("ef0100"), delegate.as_slice()].concat()
}

impl Network {
    fn get_nonce(&self, chain: ChainId, wallet: &Wallet) -> u64 {
        self.states[&chain].get_account(wallet.address()).nonce
    }

    fn get_code(&self, chain: ChainId, address: Address) -> Bytes {
        self.states[&chain].get_code(address, &self.registry)
    }

    fn sign_set_code(&self, chain: ChainId, to: Address, input: &[u8], list: Vec<SignedAuthorization>) -> Item {
        let transaction =
            UnsignedTransaction { gas_limit: 5_000_000, ..self.create_transaction(chain, Some(to), 0, input) };
        Item::Transaction(self.wallet.sign_with_authorizations(transaction, list))
    }

    fn execute_authorizations(&mut self, chain: ChainId, list: Vec<SignedAuthorization>) -> Receipt {
        self.execute_items(chain, &[self.sign_set_code(chain, RECIPIENT, &[], list)]).receipts.remove(0)
    }

    /// Makes the other wallet delegate to `delegate`, and returns its address.
    pub fn delegate_other_wallet(&mut self, chain: ChainId, delegate: Address) -> Address {
        let authorization =
            self.other_wallet.sign_authorization(chain, delegate, self.get_nonce(chain, &self.other_wallet));
        assert!(self.execute_authorizations(chain, vec![authorization]).is_success);
        self.other_wallet.address()
    }

    /// Makes the signing wallet delegate to a new script runner, and returns its own address.
    fn delegate_own_wallet(&mut self, chain: ChainId) -> Address {
        let runner = self.deploy_runner(chain);
        let authorization = self.wallet.sign_authorization(chain, runner, self.get_nonce(chain, &self.wallet) + 1);
        self.execute_authorizations(chain, vec![authorization]);
        assert_eq!(self.get_code(chain, self.wallet.address()), create_designator(runner));
        self.wallet.address()
    }
}

fn encode_script(steps: &[Step]) -> Vec<u8> {
    ScriptRunner::runScriptCall { steps: steps.to_vec() }.abi_encode()
}

#[test]
fn a_recipient_without_gas_pays_across_rollups_through_a_sponsor() {
    let (mut network, wallet) = (Network::new(), Wallet::from_private_key(NEW_KEY).unwrap());
    let runner = network.deploy_runner(A);
    network.execute_call(A, TOKEN_ADDRESS, 0, create_transfer(wallet.address(), 50));
    let script = encode_script(&[create_call_step(GATEWAY_ADDRESS, create_payment(B, TOKEN, 50))]);
    let item = network.sign_set_code(A, wallet.address(), &script, vec![wallet.sign_authorization(A, runner, 0)]);
    let receipt = network.execute_items(A, &[item]).receipts.remove(0);
    assert_eq!(receipt.sent_messages[0].message.sender, wallet.address());
    network.relay_messages(A, B);
    assert_eq!(network.get_balance(B, TOKEN, RECIPIENT), 50);
    assert_eq!(network.states[&A].get_account(wallet.address()), Account { has_code: true, nonce: 1, balance: 0 });
    assert_eq!((network.get_run_count(A, wallet.address()), network.get_run_count(A, runner)), (1, 0));
}

#[test]
fn a_delegation_is_replaced_and_cleared_and_the_storage_stays() {
    let mut network = Network::new();
    let [first, second] = [(); 2].map(|()| network.deploy_runner(A));
    let mut earlier_states = Vec::new();
    for (delegate, expected_count) in [(first, 1), (second, 2), (Address::ZERO, 2), (first, 3), (Address::ZERO, 3)] {
        let wallet = network.delegate_other_wallet(A, delegate);
        let expected_code = if delegate.is_zero() { Vec::new() } else { create_designator(delegate) };
        assert_eq!(network.get_code(A, wallet), expected_code);
        assert_eq!(network.states[&A].get_account(wallet).has_code, !delegate.is_zero());
        assert!(network.run_script(A, wallet, &[]).is_success);
        assert_eq!(network.states[&A].get_storage(wallet, U256::ZERO), Hash::with_last_byte(expected_count));
        earlier_states.push((network.states[&A].clone(), expected_code));
    }
    let (wallet, state) = (network.other_wallet.address(), &network.states[&A]);
    assert!(earlier_states.iter().all(|(state, code)| state.get_code(wallet, &network.registry) == code));
    let genesis = ChainState::from_genesis(NETWORK_ID, &network.registry, A, &network.allocation).unwrap();
    let entries = network.blocks.iter().flat_map(|block| block.executed.changes.iter_entries());
    assert_eq!(genesis.restore(entries, &state.encode_checkpoint()).unwrap().compute_report(), state.compute_report());
}

#[test]
fn each_invalid_authorization_is_paid_for_and_skipped() {
    let mut network = Network::new();
    let (wallet, delegate) = (network.other_wallet.clone(), Address::repeat_byte(0xde));
    let valid = wallet.sign_authorization(A, delegate, 0);
    let order = U256::from_be_bytes(secp256k1::constants::CURVE_ORDER);
    let with_signature = |y_parity, r, s| SignedAuthorization::new_unchecked(valid.inner().clone(), y_parity, r, s);
    for authorization in [
        wallet.sign_authorization(B, delegate, 0),
        wallet.sign_authorization(A, delegate, 1),
        wallet.sign_authorization(A, delegate, u64::MAX),
        with_signature(valid.y_parity() ^ 1, valid.r(), order - valid.s()),
        with_signature(valid.y_parity() + 2, valid.r(), valid.s()),
        with_signature(0, U256::ZERO, U256::ZERO),
    ] {
        let receipt = network.execute_authorizations(A, vec![authorization]);
        assert_eq!((receipt.is_success, receipt.gas_used), (true, 46_000));
        assert_eq!(
            network.states[&A].get_account(wallet.address()),
            Account { has_code: false, nonce: 0, balance: INITIAL_BALANCE }
        );
    }
    // The last valid one counts, and a repeat is invalid.
    network.execute_authorizations(A, vec![valid.clone(), wallet.sign_authorization(A, RECIPIENT, 1), valid]);
    assert_eq!(
        (network.get_code(A, wallet.address()), network.get_nonce(A, &wallet)),
        (create_designator(RECIPIENT).into(), 2)
    );
}

#[test]
fn only_an_existing_authority_earns_a_refund_and_each_authorization_counts_twice_in_the_load() {
    let (mut network, new_wallet) = (Network::new(), Wallet::from_private_key(NEW_KEY).unwrap());
    for (wallet, nonce, expected_gas) in
        [(&new_wallet, 0, 46_000), (&new_wallet, 1, 36_800), (&network.other_wallet.clone(), 0, 36_800)]
    {
        network.timestamp_ms += 1_000;
        let receipt = network.execute_authorizations(A, vec![wallet.sign_authorization(A, RECIPIENT, nonce)]);
        assert_eq!(receipt.gas_used, expected_gas);
        let expected = FeeParameters::default().advance_drain_time(
            DrainTime::default(),
            network.timestamp_ms,
            expected_gas + 25_000,
        );
        assert_eq!(network.states[&A].header().drain_time(), expected);
    }
}

#[test]
fn a_delegation_outlasts_the_revert_of_its_transaction() {
    let mut network = Network::new();
    let (runner, wallet) = (network.deploy_runner(A), network.other_wallet.address());
    let list = vec![network.other_wallet.sign_authorization(A, runner, 0)];
    let item = network.sign_set_code(A, wallet, &encode_script(&[create_revert_step()]), list);
    assert!(!network.execute_items(A, &[item]).receipts[0].is_success);
    assert_eq!(network.get_code(A, wallet), create_designator(runner));
}

#[test]
fn an_authorization_for_all_chains_counts_only_in_its_signers_own_transaction() {
    let mut network = Network::new();
    let runners = [A, B].map(|chain| network.deploy_runner(chain));
    let wallet = network.other_wallet.clone();
    let authorization = wallet.sign_authorization(ChainId(0), runners[0], 1);
    let script = encode_script(&[create_call_step(TOKEN_ADDRESS, create_transfer(RECIPIENT, 5))]);
    let sign_own = |chain, to, input: &[u8]| UnsignedTransaction {
        nonce: 0,
        ..network.create_transaction(chain, Some(to), 0, input)
    };
    let payment = wallet.sign_with_authorizations(sign_own(A, wallet.address(), &script), vec![authorization.clone()]);
    let transfer = wallet.sign_transaction(sign_own(B, RECIPIENT, &[]));
    network.execute_items(A, &[Item::Transaction(payment)]);
    assert_eq!(network.get_balance(A, TOKEN, RECIPIENT), 5);

    // On the other rollup the wallet has the authorization's nonce, and the delegate has the same address.
    network.execute_items(B, &[Item::Transaction(transfer)]);
    assert_eq!((runners[1], network.get_nonce(B, &wallet)), (runners[0], 1));
    let block =
        network.execute_items(B, &[network.sign_set_code(B, wallet.address(), &script, vec![authorization.clone()])]);
    let expected = TransactionError::UnprotectedAuthorization { index: 0, expected: B };
    assert_eq!((&block.skipped[0].error, network.get_balance(B, TOKEN, RECIPIENT)), (&expected, 0));
    let authorizations = Some(Arc::new(AuthorizationList::new(vec![authorization], B).unwrap()));
    let request = CallRequest { authorizations, ..create_request(wallet.address(), &script) };
    assert_eq!(network.states[&B].estimate_gas(&request, &network.registry), Err(expected.into()));
}

#[test]
fn a_delegated_wallet_sends_receives_is_refunded_and_withdraws() {
    let mut network = Network::new();
    // This delegate refuses every call.
    let delegate = network.deploy_code(A, &hex!("5f5ffd"));
    let authorization = network.wallet.sign_authorization(A, delegate, 2);
    network.execute_authorizations(A, vec![authorization]);
    let wallet = network.wallet.address();
    assert_eq!(network.get_code(A, wallet), create_designator(delegate));
    for asset in [NATIVE, TOKEN] {
        let pay_wallet = |chain| IGateway::sendCall { recipient: wallet, ..create_payment(chain, asset, 7) };
        let balance = network.get_balance(A, asset, wallet);
        network.send_message(B, pay_wallet(A));
        assert!(network.relay_messages(B, A)[0].is_success);
        assert_eq!(network.get_balance(A, asset, wallet), balance + 7);

        network.send_message(A, IGateway::sendCall { deadlineMs: network.timestamp_ms + 1, ..pay_wallet(B) });
        let balance = network.get_balance(A, asset, wallet);
        network.timestamp_ms += 2;
        assert_eq!(list_return_reasons(&network.relay_messages(A, B)), [Some(ReturnReason::Expired)]);
        network.relay_returns(B, A);
        assert_eq!(network.get_balance(A, asset, wallet), balance + 7);

        network.send_message(A, pay_wallet(LEDGER));
        network.relay_messages(A, LEDGER);
        assert_eq!(network.get_balance(LEDGER, asset, wallet), INITIAL_BALANCE + 7);
    }
}

#[test]
fn a_message_with_gas_runs_the_delegate_and_returns_if_that_has_no_code() {
    let mut network = Network::new();
    let runner = network.deploy_runner(B);
    for (delegate, expected) in [(runner, None), (RECIPIENT, Some(ReturnReason::Reverted))] {
        let wallet = network.delegate_other_wallet(B, delegate);
        network.send_message(A, attach_script(create_payment(B, NATIVE, 3), wallet, &[]));
        assert_eq!(list_return_reasons(&network.relay_messages(A, B)), [expected]);
        assert_eq!(network.get_balance(B, NATIVE, wallet), INITIAL_BALANCE + 3);
    }
}

#[test]
fn a_delegation_to_a_precompile_runs_no_code() {
    let mut network = Network::new();
    let runner = network.deploy_runner(A);
    for delegate in [GATEWAY_ADDRESS, TOKEN_ADDRESS, Address::with_last_byte(4)] {
        let wallet = network.delegate_other_wallet(A, delegate);
        let call = IERC20::decimalsCall;
        assert_eq!(
            network.states[&A].call(&create_request(wallet, &call.abi_encode()), &network.registry),
            Ok(Bytes::new())
        );
        let steps =
            [Action::Call, Action::DelegateCall].map(|action| create_step(action, wallet, 0, call.abi_encode()));
        let events = decode_events::<ScriptRunner::StepFinished>(&network.run_script(A, runner, &steps));
        assert_eq!(Vec::from_iter(events.iter().map(|event| (event.success, event.output.len()))), [(true, 0); 2]);
        let receipt = network.execute_transaction(network.create_transaction(A, Some(wallet), 1, &[]));
        assert_eq!((receipt.is_success, receipt.gas_used), (true, 21_000));
    }
}

#[test]
fn the_code_of_a_delegated_sender_pays_for_new_keys_as_a_contract_does() {
    let mut network = Network::new();
    let wallet = network.delegate_own_wallet(A);
    network.run_script(A, wallet, &[]);
    let mut measure_gas =
        || network.run_script(A, wallet, &[create_call_step(TOKEN_ADDRESS, create_transfer(RECIPIENT, 1))]).gas_used;
    assert_eq!(measure_gas() - measure_gas(), FeeParameters::default().new_key_gas - gas::TOKEN_WRITE_GAS);
}

#[test]
fn a_delegate_that_destroys_itself_burns_nothing_and_keeps_the_wallet() {
    let mut network = Network::new();
    for (code, expected) in [(hex!("30ff"), INITIAL_BALANCE), (hex!("33ff"), 0)] {
        let delegate = network.deploy_code(A, &code);
        let (wallet, nonce) = (network.other_wallet.address(), network.get_nonce(A, &network.other_wallet));
        let item =
            network.sign_set_code(A, wallet, &[], vec![network.other_wallet.sign_authorization(A, delegate, nonce)]);
        assert!(network.execute_items(A, &[item]).receipts[0].is_success);
        assert_eq!(
            network.states[&A].get_account(wallet),
            Account { has_code: true, nonce: nonce + 1, balance: expected }
        );
    }
}

#[test]
fn an_estimate_covers_the_authorizations_and_the_delegates_code() {
    let mut network = Network::new();
    let (runner, wallet) = (network.deploy_runner(A), network.other_wallet.address());
    for input in [Vec::new(), encode_script(&[create_call_step(TOKEN_ADDRESS, create_transfer(RECIPIENT, 1))])] {
        let list =
            vec![network.other_wallet.sign_authorization(A, runner, network.get_nonce(A, &network.other_wallet))];
        let authorizations = Some(Arc::new(AuthorizationList::new(list.clone(), A).unwrap()));
        let request = CallRequest { from: network.wallet.address(), authorizations, ..create_request(wallet, &input) };
        let gas_limit = network.states[&A].estimate_gas(&request, &network.registry).unwrap();
        let transaction = UnsignedTransaction { gas_limit, ..network.create_transaction(A, Some(wallet), 0, &input) };
        let item = Item::Transaction(network.wallet.sign_with_authorizations(transaction, list));
        let receipt = network.execute_items(A, &[item]).receipts.remove(0);
        assert!(receipt.is_success && gas_limit < 2 * receipt.gas_used, "gas limit {gas_limit}, {receipt:?}");
    }
}

/// Such a transaction was malformed input, which takes 21,000 of its batch's gas and is not listed as skipped.
#[test]
fn earlier_rules_and_the_ledger_take_the_transaction_as_an_invalid_item() {
    let cases = [1, 2, 3].map(|version| (RulesVersion(version), A));
    for (version, chain) in cases.into_iter().chain([(RulesVersion::V3, LEDGER), (RulesVersion::NEWEST, LEDGER)]) {
        let mut network = Network::with_rules(version);
        let list = vec![network.other_wallet.sign_authorization(chain, RECIPIENT, 0)];
        let transfer =
            UnsignedTransaction { gas_limit: 21_000, ..network.create_transaction(chain, Some(RECIPIENT), 1, &[]) };
        let items = [network.sign_set_code(chain, RECIPIENT, &[], list), network.sign_item(transfer)];
        let block = network.execute_with_gas(chain, &items, 42_000).unwrap();
        assert_eq!(
            (block.receipts.len(), block.skipped.len(), network.get_nonce(chain, &network.other_wallet)),
            (1, 0, 0)
        );
    }
}

#[test]
fn the_ledger_charges_for_a_forced_delegation_only_from_version_4() {
    for (version, is_active) in [(RulesVersion::V3, false), (RulesVersion::V4, true)] {
        let mut network = Network::with_rules(version);
        let item =
            network.sign_set_code(A, RECIPIENT, &[], vec![network.other_wallet.sign_authorization(A, RECIPIENT, 0)]);
        assert_eq!(check_item_version(&item, version).is_ok(), is_active);
        let Item::Transaction(raw) = item else { unreachable!() };
        let call = IGateway::forceTransactionCall { chainId: A.0, transaction: raw.into() };
        let receipt = network.execute_call(LEDGER, GATEWAY_ADDRESS, 0, call);
        assert_eq!(
            (!receipt.is_success).then(|| get_error_name(&receipt)),
            (!is_active).then(|| "InvalidForcedItem".into())
        );
    }
}

#[test]
fn a_designator_from_the_genesis_delegates_only_from_version_4() {
    for (version, is_active) in [(RulesVersion::V3, false), (RulesVersion::V4, true)] {
        let mut network = Network::with_rules(version);
        let wallet = network.wallet.address();
        let group = AccountGroup::new(vec![wallet], vec![(NATIVE, INITIAL_BALANCE)]);
        let sender = AccountGroup { addresses: vec![network.other_wallet.address()], ..group.clone() };
        let allocation =
            Allocation::new(vec![AccountGroup { code: create_designator(RECIPIENT).into(), ..group }, sender]);
        network.registry.chains[1].genesis = allocation.compute_genesis().unwrap();
        network.states.insert(A, ChainState::from_genesis(NETWORK_ID, &network.registry, A, &allocation).unwrap());
        network.has_corrupt_chain = true;
        let block =
            network.execute_items(A, &[network.sign_item(network.create_transaction(A, Some(RECIPIENT), 1, &[]))]);
        assert_eq!(block.receipts.len(), usize::from(is_active));
        network.wallet = network.other_wallet.clone();
        let withdrawal = IGateway::sendCall { recipient: wallet, ..create_payment(LEDGER, NATIVE, 1) };
        assert_eq!(network.execute_call(A, GATEWAY_ADDRESS, 1, withdrawal).is_success, is_active);
    }
}

#[test]
fn a_delivery_sees_a_delegation_of_its_own_block() {
    let mut network = Network::new();
    let (runner, wallet) = (network.deploy_runner(B), network.other_wallet.address());
    network.send_message(A, attach_script(create_payment(B, TOKEN, 3), wallet, &[]));
    let delegation =
        network.sign_set_code(B, RECIPIENT, &[], vec![network.other_wallet.sign_authorization(B, runner, 0)]);
    let delivery = network.prove_queue(A, B, QueueKind::Messages, 0);
    assert_eq!(list_return_reasons(&network.execute_items(B, &[delegation, delivery]).receipts[1..]), [None]);
    assert_eq!(network.get_run_count(B, wallet), 1);
}
