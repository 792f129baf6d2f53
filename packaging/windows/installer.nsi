; Installs or upgrades the node as the service Sinbrook. /S installs silently.
;
; The data directory is beside the program, because any user could prepare one under ProgramData beforehand.

Target amd64-unicode
ManifestDPIAware true
RequestExecutionLevel admin
SetCompressor zlib
Name "Sinbrook ${VERSION}"
OutFile "${OUTPUT_DIRECTORY}/sinbrook-${VERSION}-setup.exe"

!include LogicLib.nsh
!include MUI2.nsh
!include WordFunc.nsh

!define DATA_OPTION '--data-directory "$INSTDIR\data"'
!define UNINSTALL_KEY "Software\Microsoft\Windows\CurrentVersion\Uninstall\Sinbrook"
!define SERVICE_SETTINGS 'binPath= "\"$INSTDIR\sinbrook.exe\" run --service --data-directory \"$INSTDIR\data\"" \
  start= auto obj= "NT SERVICE\Sinbrook"'

Var IsNewFirm
Var PageLink

!define MUI_WELCOMEPAGE_TEXT "Sinbrook will run in the background whenever this computer is on. An upgrade keeps your firm's data."
!define MUI_FINISHPAGE_RUN
!define MUI_FINISHPAGE_RUN_TEXT "Open the Sinbrook page"
!define MUI_FINISHPAGE_RUN_FUNCTION OpenPage
!define MUI_UNCONFIRMPAGE_TEXT_TOP "This removes the program. Your firm's key and ledger stay in $INSTDIR\data."
!insertmacro MUI_PAGE_WELCOME
!insertmacro MUI_PAGE_INSTFILES
!insertmacro MUI_PAGE_FINISH
!insertmacro MUI_UNPAGE_CONFIRM
!insertmacro MUI_UNPAGE_INSTFILES
!insertmacro MUI_LANGUAGE English

; Runs COMMAND, and leaves its status in $0 and its output in $1.
!macro TryCommand COMMAND
  nsExec::ExecToStack `${COMMAND}`
  Pop $0
  Pop $1
!macroend

!macro RunCommand COMMAND
  !insertmacro TryCommand `${COMMAND}`
  ${If} $0 != 0
    MessageBox MB_ICONSTOP `${COMMAND} failed with status $0: $1` /SD IDOK
    Abort
  ${EndIf}
!macroend

; The file of a running program cannot be deleted, and a node takes up to 18 s to stop.
!macro RemoveProgram
  !insertmacro TryCommand '"$SYSDIR\sc.exe" stop Sinbrook'
  ${For} $2 1 150
    Delete "$INSTDIR\sinbrook.exe"
    ${IfNotThen} ${FileExists} "$INSTDIR\sinbrook.exe" ${|} ${ExitFor} ${|}
    Sleep 200
  ${Next}
!macroend

!macro SetLocations
  StrCpy $INSTDIR "$PROGRAMFILES64\Sinbrook"
  SetShellVarContext all
  SetRegView 64
!macroend

Function .onInit
  !insertmacro SetLocations
FunctionEnd

Function un.onInit
  !insertmacro SetLocations
FunctionEnd

Function OpenPage
  ExecShell open $PageLink
FunctionEnd

Section
  !insertmacro RemoveProgram
  SetOutPath $INSTDIR
  File "${OUTPUT_DIRECTORY}/sinbrook.exe"
  WriteUninstaller uninstall.exe
  WriteRegStr HKLM ${UNINSTALL_KEY} DisplayName Sinbrook
  WriteRegStr HKLM ${UNINSTALL_KEY} DisplayVersion ${VERSION}
  WriteRegStr HKLM ${UNINSTALL_KEY} UninstallString '"$INSTDIR\uninstall.exe"'

  ; The owner replaces the name and the currency on the page. A node that only dials needs no rule in the firewall.
  ${IfNot} ${FileExists} "$INSTDIR\data\config.toml"
    !insertmacro RunCommand '"$INSTDIR\sinbrook.exe" init --name "New firm" --currency EUR --no-listen ${DATA_OPTION}'
    StrCpy $IsNewFirm 1
  ${EndIf}

  !insertmacro TryCommand '"$SYSDIR\sc.exe" create Sinbrook ${SERVICE_SETTINGS}'
  !insertmacro RunCommand '"$SYSDIR\sc.exe" description Sinbrook "Sets off debts with your trading partners."'
  !insertmacro RunCommand '"$SYSDIR\sc.exe" failure Sinbrook reset= 3600 actions= restart/2000'
  !insertmacro RunCommand '"$SYSDIR\sc.exe" start Sinbrook'

  !insertmacro RunCommand '"$INSTDIR\sinbrook.exe" page ${DATA_OPTION}'
  ${WordFind} $1 "$\n" "+1{" $PageLink
  ${If} $IsNewFirm == 1
    ; The link of the first login leads through the set-up. The command fails until the node listens.
    ${For} $2 1 60
      !insertmacro TryCommand '"$INSTDIR\sinbrook.exe" login add Owner --role owner ${DATA_OPTION}'
      ${If} $0 == 0
        ${WordFind} $1 "$\n" "+1{" $PageLink
        ${ExitFor}
      ${EndIf}
      Sleep 500
    ${Next}
  ${EndIf}
  ; Every user can read the shortcut, so it has no token.
  ${WordFind} $PageLink "#" "+1{" $1
  WriteINIStr "$SMPROGRAMS\Sinbrook.url" InternetShortcut URL $1
SectionEnd

Section Uninstall
  !insertmacro RemoveProgram
  !insertmacro TryCommand '"$SYSDIR\sc.exe" delete Sinbrook'
  Delete "$SMPROGRAMS\Sinbrook.url"
  Delete "$INSTDIR\uninstall.exe"
  DeleteRegKey HKLM ${UNINSTALL_KEY}
SectionEnd
