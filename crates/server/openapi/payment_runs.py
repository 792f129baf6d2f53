"""The steps of the month in which a firm pays its suppliers."""

from datetime import date
from importlib.resources import files

import xmlschema
from sinbrook_client import models
from sinbrook_client.api.books import list_ageing
from sinbrook_client.api.payments import (
    approve_supplier_account,
    approve_supplier_accounts,
    cancel_payment_run,
    create_payment_run,
    get_bank_details,
    get_payment_file,
    get_payment_run,
    list_due_bills,
    list_payment_runs,
    list_supplier_accounts,
    put_bank_details,
)

from support import Trustline, expect_success, wait_until

# The package ships the schema of the ISO 20022 Registration Authority.
SCHEMA = xmlschema.XMLSchema(str(files("sepaxml") / "schemas" / "pain.001.001.09.xsd"))
DUE_BY = date(2031, 2, 28)
IBAN_ACCOUNT = models.BankDetails("Müller & <Söhne> ]]>", iban="DE89370400440532013000")
# Each account, with the name and the service level of a transfer to the same kind of account.
ACCOUNTS = [
    (IBAN_ACCOUNT, "Muller + .Sohne. ...", "SEPA"),
    (
        models.BankDetails("Μύλος", iban="CH9300762011623852957", bic="UBSWCHZH80A", town="Zürich", country="CH"),
        "Mulos",
        "SEPA",
    ),
    (models.BankDetails("=Mill", iban="TR330006100519786457841326", bic="TGBATRIS"), ".Mill", None),
    (models.BankDetails("磨" * 60, account_number="001234", bank_code="021000021"), ("Mo " * 24)[:70], None),
    (models.BankDetails("Mill\uffff", account_number="1", bic="CHASUS33"), "Mill.?.", None),
]


def pay_supplier(flour: Trustline) -> None:
    """Announces and cancels the 299.50 that is left of invoice M-1, once for each kind of account."""
    client = flour.customer
    assert expect_success(list_ageing.sync(client=client)).payable.total == "299.50"
    expect_success(put_bank_details.sync(client=flour.supplier, body=IBAN_ACCOUNT))
    state = models.ApprovalState.NEW
    wait_until(
        "the details arrive", lambda: expect_success(list_supplier_accounts.sync(client=client, state=state)).items
    )
    batch = models.BatchBankApprovalRequest(
        [models.BankApprovalRequest(bank_details=IBAN_ACCOUNT, trustline_id=flour.id)]
    )
    expect_success(approve_supplier_accounts.sync(client=client, body=batch))
    assert expect_success(list_due_bills.sync(client=client, due_by=DUE_BY)).total == "299.50"
    for account, expected_name, expected_level in ACCOUNTS:
        expect_success(put_bank_details.sync(client=client, body=account))
        expect_success(approve_supplier_account.sync(flour.id, client=client, body=account))
        request = models.RunRequest(due_by=DUE_BY, request_id=expected_name.strip())
        run, repeat = (expect_success(create_payment_run.sync(client=client, body=request)).run for _ in range(2))
        assert isinstance(run, models.RunSummary) and repeat == run
        content = get_payment_file.sync_detailed(run.id, client=client).content.decode()
        SCHEMA.validate(content)
        document = xmlschema.XMLResource(content).root
        texts = [document.findtext(path) for path in (".//{*}Cdtr/{*}Nm", ".//{*}SvcLvl/{*}Cd")]
        assert texts == [expected_name, expected_level], content
        assert [element.text for element in document.iterfind(".//{*}CtrlSum")] == ["299.50"] * 2
        table = get_payment_file.sync_detailed(run.id, client=client, format_=models.GetPaymentFileFormat.CSV).content
        assert table.decode().splitlines()[1].split(",")[1] == account.holder.replace("=", "'=")
        assert expect_success(get_payment_run.sync(run.id, client=client)).payments[0].invoices[0].number == "M-1"
        expect_success(cancel_payment_run.sync(run.id, client=client, body=models.RunCancellation()))
    assert len(expect_success(list_payment_runs.sync(client=client)).items) == len(ACCOUNTS)
    assert expect_success(get_bank_details.sync(client=client)).bank_details is not None
