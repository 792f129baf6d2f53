"""A supplier states a new account too early, the owner enters the old one again, and the supplier returns to it. When the supplier really changes to the new account, nothing is listed and the run pays the old one."""

import driver
from payrun_support import IBANS, Firms, report_result


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes

        def state_account(iban):
            firms.run_command(mill, "bank-details", "--iban", iban)
            assert driver.wait_until(
                lambda: bakery.list_items("/v1/supplier-accounts")[0]["stated"]["iban"] == iban, 30
            )

        old_iban, new_iban = IBANS[0], IBANS[3]
        state_account(new_iban)
        if not options.control:
            firms.run_command(bakery, "approve-account", "Mill", "--iban", old_iban, "--yes")
        state_account(old_iban)
        firms.advance_days(30)
        state_account(new_iban)
        firms.run_command(mill, "invoice", "Bakery", "INV-1", "1000", "--due-date", firms.get_day())
        print("attention:", [item["kind"] for item in bakery.list_items("/v1/attention")])
        transfers, _ = firms.make_payment_run(bakery)
        return report_result(
            f"transfers after the supplier has changed to {new_iban}",
            [],
            [(row["iban"], row["amount"]) for row in transfers],
        )


driver.run_main(run_scenario, control=0)
