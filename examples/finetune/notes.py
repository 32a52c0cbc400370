"""Generated clinical notes. Every patient is fictional, and each member's department differs."""

import random

DEPARTMENTS = {
    "Cardiology": [
        ("chest pain", "an electrocardiogram", "unstable angina", "aspirin"),
        ("palpitations", "a Holter recording", "atrial fibrillation", "apixaban"),
        ("ankle swelling", "an echocardiogram", "heart failure", "furosemide"),
    ],
    "Pulmonology": [
        ("wheezing", "spirometry", "asthma", "budesonide"),
        ("a productive cough", "a chest radiograph", "pneumonia", "amoxicillin"),
        ("sudden breathlessness", "a CT angiogram", "pulmonary embolism", "heparin"),
    ],
    "Neurology": [
        ("a resting tremor", "a motor examination", "Parkinson disease", "levodopa"),
        ("recurrent seizures", "an electroencephalogram", "epilepsy", "levetiracetam"),
        ("a throbbing headache", "a headache diary", "migraine", "sumatriptan"),
    ],
    "Endocrinology": [
        ("constant thirst", "a glucose test", "diabetes", "metformin"),
        ("cold intolerance", "a thyroid panel", "hypothyroidism", "levothyroxine"),
        ("a wrist fracture", "a bone density scan", "osteoporosis", "alendronate"),
    ],
}


def generate_note(department: str, generator: random.Random) -> str:
    symptom, test, diagnosis, drug = generator.choice(DEPARTMENTS[department])
    patient = f"{generator.randint(18, 90)}-year-old {generator.choice(['woman', 'man'])}"
    return (
        f"{department} note. A {patient} presented with {symptom} for {generator.randint(2, 14)} days. "
        f"We reviewed {test}, which confirmed {diagnosis}. Started {drug}; "
        f"follow up in {generator.randint(2, 12)} weeks."
    )


def generate_training_notes(member_index: int, round_number: int, count: int) -> list[str]:
    generator = random.Random(f"training {member_index} {round_number}")
    department = list(DEPARTMENTS)[member_index % len(DEPARTMENTS)]
    return [generate_note(department, generator) for _ in range(count)]


def generate_held_out_notes() -> list[str]:
    """Return notes of every department, from a seed that no member trains on."""
    generator = random.Random("held out")
    return [generate_note(department, generator) for department in DEPARTMENTS for _ in range(16)]
