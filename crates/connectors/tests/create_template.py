"""Creates DIRECTORY/template.sqlite: a company in EUR with a chart, a fiscal year, and what a connector needs."""

import os
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path

from tryton import PASSWORD

directory = Path(sys.argv[1]).absolute()
shutil.rmtree(directory, ignore_errors=True)
directory.mkdir()
database_path = directory / "partial.sqlite"
database_path.write_bytes(b"")
os.environ |= {"TRYTOND_DATABASE__PATH": str(directory), "TRYTOND_DATABASE__URI": "sqlite://", "DB_NAME": "partial"}


def create_company() -> None:
    # Tryton reads the environment when it is imported.
    from proteus import Model, config
    from trytond.modules.account.tests import tools
    from trytond.modules.account_invoice.tests.tools import set_fiscalyear_invoice_sequences
    from trytond.modules.company.tests import tools as company_tools

    config.set_trytond("partial")
    company_tools.create_company(currency="EUR")
    set_fiscalyear_invoice_sequences(tools.create_fiscalyear()).click("create_period")
    tools.create_chart()
    bank, company = tools.get_accounts()["cash"], company_tools.get_company()
    Model.get("account.account")(name="Set-offs", code="CLEARING", type=bank.type, parent=bank.parent).save()
    Model.get("account.account")(name="Bank", code="BANK", type=bank.type, parent=bank.parent).save()
    Model.get("account.journal")(name="Set-offs", code="SO", type="general").save()
    user = Model.get("res.user")(name="Sinbrook", login="connector", password=PASSWORD)
    # By default only administrators may run this action.
    (action,) = Model.get("ir.action").find([("name", "=", "Reconcile Lines")])
    action.groups.extend(Model.get("res.group").find([("name", "=", "Accounting")]))
    action.save()
    user.groups.extend(Model.get("res.group").find([("name", "=", "Accounting")]))
    user.companies.append(company)
    user.company = company
    user.save()


def initialize_database() -> None:
    (directory / "password").write_text(PASSWORD)
    options = [
        "-d",
        "partial",
        "-u",
        "account_invoice",
        "--activate-dependencies",
        "--email",
        "admin@example.invalid",
        "-p",
    ]
    subprocess.check_call(["trytond-admin", *options], env={**os.environ, "TRYTONPASSFILE": f"{directory}/password"})


initialize_database()
create_company()
sqlite3.connect(database_path).execute("VACUUM INTO ?", [str(directory / "template.sqlite")])
